# 20.55: recalls and routine reports break the cap on the slowest radio (partly fixed)

**Found by** tests that failed now and then ([212](../212-a-recall-can-exceed-a-cap.md)).

**Seen.** At 100 kbps, a recall among 24 boats took 20.3% of the air under a cap of 20%, on one seed of 48.

**Cause.** A rollback has no share, and nothing gave way to it.

**Fix.** A new rollback reserves [the radio's account](../354-one-account-for-the-radio-again.md). The worst of those 48 seeds is now 15.3%. That entry has the cost.

**Tests.** `even_as_their_alarms_have_a_release_recalled`, and `or_with_thirty`, which fails on most seeds without the fix.

**Still open.** When 120 boats get a stage and a rollback within 20 s, a hundred of them may list their records at once, beside a volley. That reached 25.5% on 3 seeds of 60, for 24.9% on 2 of 40 before. Making reminders give way did not change it.
Inventories do not give way, because a boat names its versions in them to learn of its rollbacks. `as_it_lists_a_new_stage_amid_a_rollback_on_the_slowest_channel` is expected to fail, with a ceiling of 30%.
