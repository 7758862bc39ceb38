# Groups that were not neighbours

## The problem

`storms_at_every_stage_neither_recall_nor_hold_a_good_release` began to fail after unrelated changes to the air had changed its lots. A storm over the far half of 120 boats
got a good release recalled, at odds of 701 against a bar of 120. Boats at the very end of the fleet were accused, while their "neighbours" had calm weather.

The tour follows the first neighbour that each boat names, which was the one with the lowest number among those nearest to shore. The idea is that the boats around agree on it.
But this fleet is numbered from shore outwards, as a real one may be. Each boat then names a different boat at the edge of its range, so the tree is a bundle of chains,
and a group of four stretches over four hops.

## The change

Boats now rank their neighbours by a hash of the number. We played the story's first 15 minutes on seeds 100 to 159, on a channel.
The spread is the standard deviation of how many of the 30 staged boats lie in the far half. A draw with no tour would give 2.4, and groups that never cross the line nearly 0.

| Program | Spread | Rollouts with a doubt | Good releases recalled |
|---|--:|--:|--:|
| f5e42a60 | 2.6 | 51 | 2 |
| Just before the change | 2.2 | 56 | 0 |
| With it | 1.7 | 48 | 1 |

So the tour had been no better than chance on this fleet, and is now somewhat better. **The recalls do not differ measurably.** The unchanged test passes, but it has other lots again,
and any later change has a chance of a few in a hundred of failing it.

## What is left

We expected the doubts to vanish, and were wrong. Most come just after the first slot of the storm, between true neighbours. Boats run `health` every ten seconds, each in its own phase,
and this storm takes 0.08 off the score in ten seconds, which is nearly three drops. The test stays fair, but such noise makes every toss's factor extreme.
The next thing to try is to run `health` on the beat of shore's clock, so that neighbours sample the same weather.
