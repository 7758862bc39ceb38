# Eight trials on one boat hide the sickness of the version that the fleet runs

**Found by** an independent check of sizes and limits, on real daemons.

**How it showed.** After eight later versions had each been staged on one test boat, the score of version 2 fell from 0.90 to 0.40
on all six of its boats. There was no recall and no alert.

**Cause.** A boat followed the eight newest staged releases, whoever they were staged for. It so dropped the baseline of the version
that it ran, its turn, and its licence to step back. The same mistake was in a report's six baselines: a control gave them to the
newest releases, and lost that of version 2 at the sixth trial.

**Fix.** A boat always follows the versions that it runs, is to load next and has stepped back from, and every release in service.
The rest fill what is left of the eight. Among the baselines, a release whose boats have all been staged for newer ones comes after
those that some boat is still to run, and a boat's own releases come before any that hold it back.

**Tests.** `trials_on_another_boat_do_not_crowd_out_the_version_that_this_one_runs` in `protocol`, and
`trials_on_one_boat_leave_the_controls_their_baselines` in `verdict`.

**What is left.** A control has no baseline for the oldest if over six stages of versions in service want one at once. The boats
that run such a version keep theirs, so its fall raises an alert. `a_control_follows_seven_versions_in_service` is expected to fail.
