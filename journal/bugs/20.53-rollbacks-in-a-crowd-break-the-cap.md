# 20.53: rollbacks in a crowd, and whole models, break the cap (a limit)

**Found by** the swarm, as [E8](E8-the-cap-is-broken.md), [X1](X1-a-whole-crowd-repeats-a-rollback.md) and [U3](U3-a-whole-model-under-the-least-cap.md).

**Cause, on a channel.** Reports and reminders went on beside a rollback's burst, and a whole crowd sent its first ones at once.

**Fix.** They give way in [one account](../354-one-account-for-the-radio-again.md), which has the figures and the cost. The test is `or_with_thirty`. X1's story of 300 boats kept the cap on the seeds that we played, both before and after.

**Still open, on links.** One copy of a rollback for each of 200 neighbours at 100 kbps takes 23.7% of ten seconds by itself, and the radio reached 32%. No pace keeps both the cap of 20% and the rollback's ten seconds, and the rollback comes first.
`even_on_links_so_slow_that_one_frame_for_each_neighbour_is_too_much` is expected to fail, with a ceiling of 40%.
`E8-a_return_after_eight_rollbacks` in `verify/known-bugs` has the same cause, and reaches 21 to 31%. [Entry 560](../560-one-account-with-a-limit-that-varies.md) has the ways round it that would make a rollback wait.

**Whole models.** The floor now gives way in the account, and U3's story kept its cap on four seeds.
