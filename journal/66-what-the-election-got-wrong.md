# What the election got wrong

**The problem.** With [delegates](58-delegates.md), forty drawn fleets all finished, but eleven missed their deadlines, and a sense of 1.5 cost a quarter. We did not know whether the greedy choice
was too short-sighted, or whether boats failed to make it.

## A model of rounds alone

We wrote a throwaway model with no frames, no beacons and no clocks: in each round it makes the election's greedy choice with perfect knowledge. It runs a fleet in a second, so it can try what the lab cannot afford.

| In the model | Gain |
|---|---|
| The same choice, made perfectly | 126 rounds, where real boats took about 136 |
| Searching over 13 weights of the utility | At most 1.5% |
| Improving each round's set of senders by local search | None |
| Knowing each link's quality | None |
| Knowing whom a sender drowns, on the physical radio | About 4% |
| Knowing how far a radio defers, with a sense of 1.5 | 165 rounds to 133 |

So a cleverer choice had little to give. The time was lost in making the choice badly, and in not knowing how far radios defer. We went after those two, and did not build gain against harm [again](62-positions.md).

## Wrong rules

We traced the slowest boats of twenty tuning fleets of 500. Each of these was a rule to correct, and none needed a new mechanism. Together they took the mean from 888 s to about 850.

| What we saw | The rule that was wrong | Now |
|---|---|---|
| A boat joined the schedule after 431 s | Beacons were shared out by subtree, so one large relay took nearly all of its neighbours' | A relay has at most five boats' part (`loudest_voice`) |
| Honest boats were passed over | A listener that had no chance to report on a round was taken to have heard none of it, and so to be deaf | Only a round that it reported on counts |
| A strait's only relay lost its say | It was jammed, so it seemed to win and send nothing, and that was never forgiven | A strike lapses in four rounds |
| A lone relay began 5 to 40 s late | The probe's burst drowned the manifest | The probe waits for the manifest |
| Two rounds were empty, in two runs of twenty | A boat that missed the lease's renewal left the schedule | It asks for one that is overdue |
| A crowd's reports took 40% of the air: 28,143 frames | Each boat flooded and repeated its own as if it were alone | The crowd shares one allowance: 2,279 frames |
| A link carried over two copies, on 6 of 16 seeds of `scatter` | The duty cycle counted a repeat only once it was sent | A chunk that a neighbour missed counts at once. The worst is 1.75 |

**No gain, and not kept:** a last step in which nobody may claim; claiming afresh as the election closes; stopping by chance when two neighbours have won; shorter control slots in long rounds; shorter notice of a change of parameters.

## How far a radio defers

Two senders that defer to each other get half a round each, though they cannot decode each other. Before, a sender learnt that from its own turns. It has too few: a relay sends some forty times, and most boats far less.

But a boat listens in most rounds, and can time its sender. So the sender now says how far off the nearest other winner is, and each round is a trial of that gap for all its listeners: slowed, or not. A boat
keeps the limit that would have done best over its last 96 trials. We built two measures of a gap, and kept both, since a boat may have no fix.

| Four fleets, a sense of 1.5 | Seconds |
|---|---|
| A sender learns from its own turns | 1,042 |
| Listeners learn, by how many neighbours two senders share (`gnss = false`) | 1,049 |
| Listeners learn, in metres, from the positions in claims | 953 to 960 |
| Boats are told the true distance | 885 to 903 |

**Positions do help, and [62](62-positions.md) was wrong to say that they do not.** There they were given to a learner that had too few samples to use them. Shared neighbours are no better than before,
probably because over open water every gap looks the same.

A false position can make the liar's neighbours leave it a round, which a high bid can do anyway. It can also spoil some trials, which the others should outvote. We have not measured a fleet with false positions.

## What is left

The archipelago is still bound by its straits, as in [62](62-positions.md#where-the-time-goes-instead), and [the results](../docs/results.md) have the misses. On the physical radio the model says that knowing
whom a sender drowns is worth 4%, and the miss is far larger. The rest is between a choice made from two hops and a scheduler that sees the whole fleet. We have no design that closes it.

**Wrong guesses.** That the utility's weights were where the time was. That positions were a dead end. That a boat which wins and is not heard has lied.

**What got worse, or is unexplained.** `swell-channel` now takes 1,161 to 1,182 s on four seeds. Before, it took 984 and 1,102 s, or 1,854 when its probe failed. Turning off each of four mechanisms did not win that back, and on
small drawn waterways the old and the new are level. And `fleet marina --seed 301 --boats 150` once took 1,616 s, on slightly earlier code.
