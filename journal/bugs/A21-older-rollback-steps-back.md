# A21: the rollback of an older version stepped a boat back from a live one

**Seen.** The detector had loaded 3 and was slow to say so when 2 was rolled back. The boat went 3, 1, 3.

**Cause.** A load got three seconds from the rollback, which is what the slowest disk can spare.

**Fix.** It gets what this boat can spare: 27 s less what its last fallback took to verify and load, from 3 to 15 s. The whole time up to `stop` would make the revert late whenever that load hangs.

**Tests.** `the_rollback_of_an_older_version_lets_a_newer_one_finish_loading` and the test after it, in `a_boat_steps_only_where_it_may`.

**Cost.** If the newer version's `activate` hangs, the revert begins up to 12 s later.

**An independent check** rolled 2 back while the detector took 13 s to confirm 3. The boat stayed on 3.

**The rest.** Where a fallback took 24 s, the load still got only three. The fallback is now verified while the load goes on (`standby.rs`), and the boat breaks in only when that has ended and no time is left
to spare, or at 20 s. So a load gets at least 15 s on any disk, less what the fallback takes to load beyond 12. The revert is no later than before, but shares the disk with that load.
The tests are the last two of `a_boat_steps_only_where_it_may`.

A load that is still unconfirmed by then cannot be told from one that hangs on the rolled-back model, so the boat must break in.

**An independent check** saw both fail without the standby. It read how a standby ends, is overtaken or proves corrupt, and found nothing; it tried no new story.
