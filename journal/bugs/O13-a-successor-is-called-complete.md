# O13: `wait` calls a release complete that was never staged

**Seen.** By an independent check of [Z15's fix](Z15-wait-calls-a-successor-recalled.md), on real daemons. The rollout of version 2 was complete. Shore restarted alone, 2 was withdrawn, and another model was published as 2. `rollout 2 wait` exited 0.

**Cause.** Only the `withdrawn` entry parts the two releases, and shore writes none before it has met a boat, nor ever for a version that was rolled back.

**Fix.** `wait` reads back no further than the release's publication.

**Test.** `a_withdrawal_counts_as_a_recall::nor_is_it_complete_by_that_end`. **Cost.** None.
