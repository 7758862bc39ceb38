# G5: waiting for its fallback's repair made a revert late

**Seen.** By an independent check, in the swarm's story 73000122. The fallback was corrupt, and its repair took 28 s. The detector was stopped at 20 s, and had a model after 30.4 s, though an older one was sound and took three seconds to read.

**Cause.** The rest of [A14](A14-corruption-steps-back.md): a revert waited for any repair whose deltas were on the disk, however many builds that took.

**Fix.** It waits only as long as an older fallback can spare, 3 to 15 s from the rollback, and returns once the repair is done.

**Test.** `a_slow_repair_does_not_make_a_revert_late`.

**Cost.** With a slower repair the boat runs an older model than its last-known-good for a while. Promises 2 and 3 cannot both be kept then, and an older model is better than none.
`a_slow_repair_of_its_fallback_sends_a_revert_no_further_back` is expected to fail.
