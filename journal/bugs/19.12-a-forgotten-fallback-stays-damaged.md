# 19.12: a forgotten fallback stays damaged (fixed in part)

**Found by** the outside check, as finding AF.

**How it showed.** A corrupt old fallback stayed on the disk for ever if the daemon restarted every 150 s. It was never run.

**Cause.** A boat gave such a fallback up only once it had starved for 180 s, and each start began that wait again.

**Fix.** The boat marks the version as left for damage, which 0.2.0 also understands. If a later run finds it damaged, it is given up at once.
The first run still gives a neighbour the time to repair it.

**Test.** `a_corrupt_fallback_that_is_forgotten_goes_though_no_run_lasts_until_the_boat_starves`.

**A wrong guess.** The older test, `a_forgotten_fallback_that_is_corrupt_is_cleared_away_though_the_daemon_keeps_restarting`, still failed with the fix.
That was first put down to the scrub beginning too late. In fact its version 2 is among the newest eight that are staged for all, so it is not forgotten.

**What is left.** A fallback that the fleet still remembers, and that nobody in reach can repair, stays damaged and is searched for. The older test shows that, and is still expected to fail.

**Cost.** A forgotten fallback that was repaired once gets no second repair after a restart.
