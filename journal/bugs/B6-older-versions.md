# B6: staging a newer version ended the watch on a sick one

**How it showed.** With 3 staged to one boat, all 8 canaries of 2 fell to 0.50, and shore said "healthy".

**Cause.** Boats and shore each kept one trial, of the newest staged version.

**Fix.** A boat keeps a trial for the version that it runs and each newer one, and reports the newest in which it has fallen. Shore judges every live staged version that a boat in contact runs. Boats that have moved on still count
towards the quorums, so that a few stragglers cannot recall the fleet's fallback. Nor do restarts on a newer version count against it, which they did in the first form of this fix. A stage that looks sick is also judged to the end when a wider one is signed (part of B20).

**Test.** `a_version_is_watched_though_a_newer_one_is_staged`, `a_newer_stage_hides_no_fall_on_the_version_that_runs`, `doubt_about_a_version_that_is_not_the_newest_raises_an_alert`,
`a_wider_stage_does_not_wipe_out_a_pending_recall`.

**Cost.** One more judgement a second for each such version, and a new alert, `older_in_doubt`. The report's format is the same.

**An independent check** left 20 to 120 boats of 200 on an older version, staged to 25%, 97% or 100%, and put those alone in a storm: no recall, and `older_in_doubt` where none was left to compare with. On real daemons, two versions that sickened together were both recalled through a restart of shore, but only after 2 and 4 minutes: the older one's boats pass for a storm in the newer one's trial.

**That is mended.** Boats that run a rolled-back version count on neither side, and an older version's recall ends the newer one's wait for the storm to clear. So the second recall follows the first by one confirmation
(`two_versions_that_sicken_together_are_both_recalled_within_two_minutes`). The boats are not left out sooner, since until the older version is recalled it may be a storm.
