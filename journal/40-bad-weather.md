# Rounds fitted to the worst place

**The problem.** We were studying captured boats, and made their frames mean nothing, so that they only took air. That alone took
the branch of the archipelago that ends in island 11 (234 boats, 45 MB) from about 840 s to 1,502 and 1,849. Yet listeners still got
0.67 of the symbols, for a usual 0.8. A plain storm did the same: with 33% loss on the far islands only, a job 1.19 times as long took 1.75 times.

The conductor sized rounds for its own neighbours. Where a round brings nine tenths of a chunk, the relay cannot pass it on, and
its top-up takes a round of its own, in which the hops on both sides must keep quiet. Three rounds a chunk become five or six.

Seconds to the last boat in that storm, on seeds 1 and 2:

| | |
|---|---|
| As it was | 1,473, 1,499 |
| Top-ups sized by each listener's own delivery | 1,405, 1,429 |
| And a lower score for a round that is mostly empty (two strengths) | 1,391 to 1,404 |
| And a bonus for finishing a partial chunk before starting another | 1,389, 1,408 |
| Expecting a listener to fall short, instead of waiting to be told | 1,341, 1,379 |
| And room for 18 partial chunks, not 6 | no change at all |
| Every round 1.2 times as long, set by hand | 998, 1,028 |
| **Ballots pass on the worst delivery known, and the conductor fits rounds to it** | **1,097, 1,109** |

We wanted a local cure, since a fleet-wide one hands every boat a lever on the whole fleet. We expected that buffers would build
up and fill the rounds. They do not: the election serves laggards first, so the hop below always wins as soon as it has anything
to send. The cure is fleet-wide after all, and costs nothing that counts, as the last boat waits on the worst place anyway.
The lever is short: rounds grow by 43% at most. The last row is on later code, which is 8% quicker in peace, so the storm still costs 1.4 times.
The first and the fourth change stayed; the others were scratch builds.

**What went wrong.** The first figure was a running mean of what each listener said. Rounds in which two senders met dragged it
down, and one peaceful run took 1,129 s for 750. A listener's figure is now the median of five rounds, and a place's is the 35th percentile
of its boats. Fades still set it off and cost 3%, so weather now counts only when it is 8% worse than at the conductor. Each change of
tempo can leave a jammed island behind for several rounds, so in weather the tempo moves in steps of 6%.

That was not enough, and the fleets that we tuned on were too small to show it. On Kestrel's, seed 1 took **1,033 s in peace**, and 1,104 s in
a second run with the full model: among a thousand boats, there is often a spot where the first few to have figures all sat between two senders.
It was found by a run made for another purpose; three fresh seeds had passed. `wide-sense-channel` had missed on one of its three, with 1,207 s, and takes 1,088 on that seed now.
Weather spoils every round and a meeting only some, so a place is now judged by each
boat's *best* round of five, and a boat with fewer counts as clear (`only_lasting_loss_lengthens_the_rounds`). That seed takes 826 s, the storm 1,068 to 1,151, and captured `isles` gained 6%.

**What is left.** The figure has to reach the conductor, which leaves the beat once its own neighbours are done. Weather that
begins after that is met only by the local changes.
