# 770. What an order about the air leaves behind

**The problem.** On a channel, a pause of 60 s in mid-delivery cost about 200 s, turned the whole fleet wary with no liar, and took the
busiest link to 2.9 copies. Every figure here is from the simulator: 12 MB, with the order at 70 s.

## Four causes

| What the trace showed | Cause | Mend |
|---|---|---|
| For a pause from 70 to 130 s, rounds lasted 19.5 s and not 3.3 from 104 to 272 s | The coordinator fitted them to the pause's spells, though nobody asked for anything. A change is announced some rounds ahead, and a small one that was already under way held up the way back. The next schedule then inherited that delivery ratio. | A schedule that has run outside a pause announces no change during one. Senders keep to their spells whatever the rounds are. |
| Boats found the pace too slow | The check judged the long rounds by the pace that the boat itself was allowed again, and kept its spent credit over the pause. | A pause opens a new account. For one lease after an order, the check allows for the rounds, though never for more than the order itself did. Such rounds are not remembered for the next schedule. |
| Under a cap, boats pleaded, and an answer to a plea turns a fleet wary | The wait that a boat had earned at the full pace ran out at a fifth of it. | A new order stretches the wait that is left, and the floor is told of the long rounds that follow. |
| In the convoys, 11 boats never heard of a pause of 120 s, and 5 heard after a minute | A relay beside a crowd is silenced by Trickle. It told the order once anyway, and next after 150 to 300 s, so one lost frame was enough. | That silence begins at 10 s and doubles. |

**Our wrong guess** was that the first two were all. With only those mended, all three caps of 60 s and one pause still turned their fleets wary.

## Figures

Seconds until the last of 100 boats holds the release, and copies on the busiest link. A star marks a fleet that turned wary. These are single runs
on seed 55101, which we also tuned on. The last column has the third and fourth mends together, and they were not measured apart.

| Order | Fleet | Before | The first two mends | All four |
|---|---|--:|--:|--:|
| None | outposts | 346, 1.80 | the same | |
| A pause of 60 s | outposts | 538, 2.91* | 420, 1.76 | 407, 1.88 |
| | survey | 459, 1.99* | 319, 1.51 | 319, 1.51 |
| | convoys | 458, 2.49* | 312, 1.51 | 313, 1.52 |
| A pause of 120 s | outposts | 512, 1.99* | 457, 2.08 | 453, **2.01** |
| | survey | 456, 1.75* | 389, 1.48 | 390, 1.55 |
| | convoys | 457, 1.96* | 381, 1.79* | 373, 1.52 |
| A pause of 600 s | outposts | 1,194, 2.40* | 941, 1.83 | |
| A cap of 20% for 60 s | outposts | 581, 2.57* | 554, 2.83* | 528, 1.97 |
| | survey | 488, 2.38* | 461, 1.88* | 452, 1.88 |
| | convoys | 457, 2.16* | 471, 2.26* | 457, 1.81 |
| A cap of 20% for 400 s | outposts | 764, 2.02* | | **831, 2.06** |
| | survey | 667, 1.80 | | 667, 1.76 |
| | convoys | 644, 1.65 | | **663**, 1.78 |

A dozen boats, on seeds 1 to 3, take 225 to 226 s with no order. A pause of 60 s made that 429 to 442 s, and now makes it 289 to 292.

On the fresh seeds 77001 and 77002, that pause left the outposts at 538 and 464 s, and the convoys at 451 and 419, all wary. They now take 417, 411, 315 and 315 s, and
none turns wary. With no order, the dozen's trace is the same byte for byte.

## What is left

**A cap still has the first cause.** Its rounds must be long while it lasts, and news crosses only about four hops in a round, so the notice cannot simply be
cut. A cap of 20% for 60 s should cost the dozen 48 s, and costs 175. We did not try to withhold small changes under a cap, which by the trace would save two
rounds, nor to tell the coordinator when the cap will end.

For a lease after an order, which is nearly ten minutes at 2 Mbps after a pause, a liar that lengthens the rounds can hold a fleet at the order's pace without turning it wary.
