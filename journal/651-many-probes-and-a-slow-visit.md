# 651. Many probes, and a slow visit

Both are cases of the cap that earlier entries had left open. Every figure is from the simulator.

## Many holders probe at once (swarm seed 700000101)

The first radio is off while an uncapped second one brings a release to half the boats. When it returns, a dozen holders are asked
in the same second. The fleet is wary, so none gives way to another's unproven pings, and no boat has a wall clock. A batch gives way in the account
only six times, so eight probes sent two batches a second between them.

These are the busiest ten seconds, in percent, under a cap of 30. Each column is the same story on other dice.

| | Own | 1 | 2 | 3 | 4 | 5 | 6 | 7 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Before | 37.9 | 41.1 | 40.4 | 36.0 | 43.7 | 36.0 | 28.6 | 42.7 |
| A capped probe that hears another's symbols believes `rate`, and sends no more batches | 27.5 | 37.0 | 34.0 | 32.9 | 31.9 | 34.6 | 26.5 | 42.0 |
| **And ends at a random moment within about a round** | 27.9 | 28.8 | 25.8 | **30.4** | 28.0 | **34.1** | 28.4 | 28.5 |

The second row passed on the story's own dice, and we nearly stopped there. But it only moved the breach: some fourteen schedules then began within seven
seconds, each with rests of its own. With the spread, the later holders hear the first one's beacon. Two dice of the eight are still over, and have not been traced.

## A boat with no cap behind a relay with the least (20.32)

6 MB cross two hops, and only the relay has a cap, of 0.2.

| | Seeds | Over 2,000 s, or never | The others, s |
|---|--:|--:|--:|
| Before | 10 | 3 | 370 to 476 |
| A wary boat may visit a slow schedule whose sender keeps that schedule's pace | 16 | 4 | 369 to 496 |
| **And a visitor waits for its chunks at that pace** | 24 | 0 | 314 to 361 |

**The wrong guess** was that of [entry 562](562-the-caps-slow-cases.md): that the boat stalls because it cannot prove the schedule again. It is true that it could not, and mending
that changed nothing. The boat was being fed at the schedule's full pace, and still pleaded. The floor's turn then kept that chunk from the schedule, for minutes
at the cap's pace, and the visit ran dry. We did not measure the last change without the first.

A liar gains little. It can put off the pleas of a boat that has no other schedule, for as long as a visit lasts, and a visit lasts only while chunks come.

## Not attempted

| Case | Why |
|---|---|
| A rollback's own copies on slow links (20.53) | By a rough count, a rollback's frame cannot shrink below 130 bytes, which for 200 neighbours is still over the cap. [Entry 560](560-one-account-with-a-limit-that-varies.md) has the ways that would make it wait. |
| A small model on the slowest radio (20.50) | It still needs rounds that older programs refuse. |
| The archipelago on links in 275 s | [Entry 203](203-where-the-time-goes-on-links.md) finds 281 s with perfect knowledge and a delay of 1.2 s, where ours is 2. |
| Other traffic's wait in a fleet on links | An order now offers the trade of [entry 561](561-a-short-queue-on-links.md), since any cap paces the symbols. On the cove with 2% of other traffic and seed 1, a cap of 99% cut the wait of 99% of hops from 419 ms to 135. The 9 MB then took 126 s for 65. |
