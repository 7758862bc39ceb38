# A release that hung its canaries took the good one with it

**Found by** an independent check of staged rollouts, on real daemons.

**How it showed.** Version 3 hung three canaries. A second after its recall, version 2 was recalled for the same
silence, and the fleet went to the factory model.

**Cause.** The boats' last reports named version 2. Crashes while a newer release loads were charged to the older in the
same way.

**Fix.** Silence does not accuse a version if a newer release has staged the boat, until the boat shows that it has
outlived that release. Crashes that began after such a stage are taken out of the older count, by shore, and by the boat
when it hears of the rollback.

**What failed.** At first the newer release took over any crashes that followed fewer than three. But two earlier faults
clear a release, so such crashes accused neither, and the test of [V17](V16-restarts-on-the-wrong-version.md) failed. One
flag in the boat's baseline decides both. Nor does a release take over the crashes of a boat that is still downloading it.
`crashes_that_began_before_a_newer_stage_stay_with_the_older_version` and, in `sim`,
`a_release_that_is_still_on_its_way_takes_over_no_restarts` guard these.

**Tests.** `the_silence_of_a_newer_releases_canaries_accuses_that_release_alone` and
`so_do_their_crashes_as_they_load_it`, in `verdict`, `evidence_names_its_release`.

**Cost.** An older version that begins to hang or crash its boats just after a newer one has staged them is not blamed
for it.
