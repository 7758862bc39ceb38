# 20.55: recalls and routine reports break the cap on the slowest radio (fixed)

**Found by** tests that failed now and then ([212](../212-a-recall-can-exceed-a-cap.md)).

**Seen.** At 100 kbps, a recall among 24 boats took 20.3% of the air under a cap of 20%, on one seed of 48.

**Cause.** A rollback has no share, and nothing gave way to it.

**Fix.** A new rollback reserves [the radio's account](../354-one-account-for-the-radio-again.md). The worst of those 48 seeds is now 15.3%. That entry has the cost.

**Tests.** `even_as_their_alarms_have_a_release_recalled`, and `or_with_thirty`, which fails on most seeds without the fix.

**A second cause.** When 120 boats got a stage and a rollback within 20 s, a hundred of them could list their records at once, beside a volley. That reached 25.5% on 3 seeds of 60.
Inventories are now staggered and give way: see [entry 560](../560-one-account-with-a-limit-that-varies.md). The test is `as_it_lists_a_new_stage_amid_a_rollback_on_the_slowest_channel`.
