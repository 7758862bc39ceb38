# E17: a sick release broke the cap in a crowd on links

**Seen.** In the swarm's story 95000476: 396 boats, all in range of shore, on links of 1 Mbps under a cap of 0.5. Version 2 went straight to 100%, and sickened every boat. One radio reached 62.4%.

**Cause,** found by listing the frames of the worst ten seconds. A boat sent one full frame of [hurried alarms](D7-an-alarm-held-back.md) to its 391 neighbours at once, which took 42% of those seconds.
An urgent broadcast was spared the cap's pace if any savings were left, however long it would take.

**Fix.** An alarm goes to all at once only if that takes 3 s at most at the cap's pace (`link/paced.rs`). Otherwise it goes to one neighbour at a time, where rollbacks and alarms now have at least half of the turns.
An alarm also cannot take the place that is kept for a new rollback's first frame, as it could before.

**Tests.** `found/95000476` is the story cut down. It reached 53.1%, and now 30.8%. With 10% loss, three seeds reached 59 to 60%, and now 28 to 31%.
`and_neither_alarms_nor_new_names_take_that_from_it` is for the rollback's place.

**Cost.** Those three recalls came 1 s later, and 18 and 27 s sooner. But made-up names now have an alarm paced. Under a cap of 0.2, with one captured boat that swallowed reports and one that made up names,
a recall came 696 s after the release, for 593, on average over six seeds.

**An independent check** played a sick release beside made-up names, with and without boats that swallow reports, under a cap of 0.2. The median recall came from 22% sooner to 32% later than before, on 16 or 32 seeds of seven stories, and always came.
The names delay it by minutes with or without this fix ([V50](V50-made-up-names-delay-a-recall.md)). Both tests fail without the limit on alarms. `found/95000476` passes without the half of the turns.
`an_urgent_broadcast_has_half_of_the_turns_however_many_others_wait` does not: a rollback then has 132 turns of 1,000.
