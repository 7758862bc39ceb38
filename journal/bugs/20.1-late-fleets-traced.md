# 20.1: some random fleets settle late (open)

**Found by** the swarm. Each story has 1,800 s to settle. Seven were replayed with a longer limit, and the chunks that any station gained were counted for each minute.

| Seed | Settled after | Where the time went |
|---|--:|---|
| 30138036 | 2,373 s | It seemed never to settle only because its run ended first. Sick releases are recalled one after another, and each recall needs another download. Its five idle minutes wait for a verdict. |
| 30138853 | 2,050 s | Its 15 idle minutes wait for a verdict. Every boat runs a sick version from minute 15, which shore calls suspect from minute 17, and recalls in minute 34. |
| 30139243 | 3,234 s | Chunks come in every minute. It is a channel of 1 Mbps under a cap of 0.5. |
| 3200000183 | 2,270 s | Chunks come in every minute from the fifth, under a cap of 0.2. |
| 3200001790 | 2,328 s | Chunks come in every minute, on three tracks under a cap of 0.3. |
| 3200001798 | 3,205 s | No two minutes in a row are idle, under a cap of 0.2. |
| 3000000039 | 2,597 s | The same, at 1 Mbps under a cap of 0.4. |

Seed 30139434 settles in time. Seeds 3100003129 and 1000000089 were not traced.

So in none of the seven does the whole transfer stand still. The count is for the fleet, and does not rule out one boat waiting while others gain. Nothing was changed.

## 2,000 more seeds

Of the seeds from 3700000000, two were late, and both are backlogs on capped links. In 3700001314, nine releases of 21 MB in all are recalled one after another under a cap of 0.2. Once the faults end, every three minutes bring 17,000 to 31,000 useful symbols until the backlog is nearly done.
Seed 3100003129 looks the same. Seed 3700001894 has 28 MB of releases under a cap of 0.5, and was not traced further.

**Seed 50** is no stall. With `DRIFTNET_SHIFT=48`, one of 60 shifts, it settles after 1,795 s. A release sickens some of six boats, and shore calls the stage inconclusive for 27 minutes before it recalls it. The rollback then reaches every boat in under a second.
That is [the open bug of small fleets](../308-small-fleets-and-what-stays-open.md).

**Test.** Seed 3000000039 is in the swarm's `EXPECTED_TO_FAIL`. Its ceiling is that it must settle before its story ends.

## 700 more

All 400 seeds from 3800000000 passed. Of 300 from 1000700000, which draw tracks, 1000700013 and 1000700026 settle late, and were not traced.
In 1000700143 a track has one boat, whose score went from 0.962 to 0.925, so shore recalled a good release. All three fail in the same way on f7173dfe.
