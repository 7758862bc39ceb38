# Two newer stages hid a late fall

**Found by** an independent check of staged rollouts, on real daemons.

**How it showed.** Versions 3 and 4 were each tried on one boat. Version 2 then fell to 0.30 beside its held-back boats,
and shore ended the holdback as healthy.

**Cause.** Boats kept baselines for the two newest releases only.

**Fix.** A boat gives the first places to the release that it runs, the one that it is staged for, and any that holds it
back. A holdback ends only on reports that show health.

**Tests.** `newer_stages_hide_no_late_fall_of_the_version_that_the_fleet_runs`, in `verdict`,
`evidence_names_its_release`.

**Cost.** None. A report still has six baselines at most.

**What is left.** A report has room for four metrics, and the newest release's come first. If two live releases name
more between them, the older one's holdback waits with an alert.
