# A phase behind lone relays

## The problem

A lone relay must hear, send and keep silent for each chunk, so it has no round to spare. In the traces of narrow fleets, each round that such a relay lost to a crowd's stragglers
was added to the last boat's time. An earlier study gave senders more points when their hops from shore matched the round's number, modulo three. That helped narrow fleets and
cost wide ones up to 48 s, and the study set the switch by hand.

## What it gains

We first used the same stand-in, with 108 points and a lag of 1.0, in `sim` on tuning fleets of 250 boats with reports muted.

| Seconds, without and with | Seed 1 | Seed 2 | Seed 3 | Seed 4 |
|---|---|---|---|---|
| anchorage | 868, 851 | 857, 850 | 884, 851 | 851, 829 |
| convoys | 869, 851 | 866, 851 | 895, 901 | 920, 863 |
| harbours | 861, 842 | **727, 825** | 848, 838 | 853, 845 |
| outposts | 869, 857 | 1,115, 1,110 | 874, 905 | 875, 869 |
| patrols | 850, 857 | 852, 839 | 869, 856 | 881, 851 |

The fleet in bold beats three rounds a chunk, so it can have no lone relay, and it shows what a wrong switch costs. The other 19 gain 13 ± 4 s. In the model of beacons the gain on such fleets is 8 s.
There the phase made no clear difference in fades, with wide sense or on physical air.

## Finding a lone relay

The true test is whether removing one boat cuts off others that are two hops beyond it. We compared local rules with that on 120 fleets, of which 49 have such a boat, and on the archipelago, which has none.

| Rule | Missed | Wrongly found | |
|---|--:|--:|---|
| A relay sees that no other neighbour of its own joins the next relay to the last | 0 | 7 | In `sim` it also fired on a survey fleet and on waterways, probably where one boat hears another across a gap. |
| A relay has one feeder, and so has each delegate abreast of it | 0 | 7 | It fires on the archipelago. |
| The relay sees that, and a boat behind it has no other feeder | 0 | 6 | In `sim` it still fired on two waterways of three, at least for their first 80 s. |
| **The same, for most of the boats behind it** | | | We tried this one only in `sim`, where it [still fired wrongly once](117-the-channels-figures.md#the-phase-can-still-be-set-wrongly). |

The news goes towards shore in the greetings. The coordinator puts the phase of the first round in the parameters, and carries it across each change of them.

## What it costs

A captured boat can claim a lone relay. It then holds a wide fleet to three rounds a chunk, which cost 13% on the fleet in bold.
One lone relay also sets the phase for the whole fleet, even if it feeds only two boats. Those boats then finish last anyway, but the others finish later than they could.
