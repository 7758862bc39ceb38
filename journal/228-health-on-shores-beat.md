# Running `health` on shore's beat

**The problem.** A sudden storm over half of 120 boats [still got good releases recalled](180-groups-that-were-not-neighbours.md). The verdict compares a canary with its neighbours in the same slots of time.
But each boat ran `health` every ten seconds from its own start, so two neighbours' samples lay up to ten seconds apart. That storm takes nearly three drops off the score in ten seconds.
A boat kept its phase, too, so the one that sampled later looked worse at the onset of every storm.

| Option | |
|---|---|
| Discount slots in which the whole group moved quickly | Not built. It is a rule about storms, and a sick release could hide in one. |
| Interpolate the samples to common moments | Not built. It would smear a change of version into the slot before it. |
| **Run `health` at the same moments of shore's clock** | Chosen. Boats already keep that clock for their slots, and the change replaces one line. |

We played the first 16 minutes of that test's story on a channel, with seeds 200 to 299. Nothing was tuned.

| Of 100 good releases | Before | After |
|---|--:|--:|
| Recalled | 8 | 0 |
| Suspected at some time | 82 | 13 |
| Inconclusive at some time | 31 | 12 |

Eight is more than the one or two in 60 that the earlier entry found. Those runs were a minute shorter, and so ended just as the second storm began to lift.

Samples fall halfway between the multiples of their period. A slot ends on such a multiple, and a sample there would land in different slots on different boats.
The lab's model of the verdict does not use the node's sampler, so its figures do not change.

**A mistake.** The first version waited for the first such moment that was at least half a period away, and the table above is from that version. A boat looks at its timers once a second, so with a period of one or two seconds
it could skip every other sample. It now takes the very next moment.

**An older fault that this exposed.** The ONNX example then promoted a release whose two pinned canaries scored 0.000, where they had scored 1.000. The plain rule calls a boat fallen if it is low in each of its last two slots,
and called every other boat well, even one with an empty slot. A release that makes `health` slow would have passed in the same way. Such a boat is now judged by the scores that it does have, and holds the stage.
We first did that for every boat, with gaps or without. In the model that stopped nine more sick releases in 2,000, but left 54 more good rollouts incomplete, so it applies only where there is a gap.
