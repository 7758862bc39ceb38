# Stripes, and the main job on several radios

The target was the main job in half the time on two radios: a mean of 415 s. **That mean was missed, and this design
probably cannot reach it.** Two radios take about 0.55 of one radio's time. Every figure is the seconds until the last boat holds
45 MB, from one simulated run. Triples are convoys, survey and patrols of 150 boats, on seed 1, which was also used for tuning.

## The design

Each radio runs its own election over one table of chunks, and favours its own stripe of them. An earlier trial fixed the stripes by
the sender's radios. Here each pair of neighbours deals them out among the radios on which it is heard, and a boat's lack is
weighed so that its average does not depend on its radios. The trial gained nothing with half the boats fitted (828 s, on
another fleet of convoys). I suspect that its unfitted boats counted a lack as larger, and so outbid all others, but did not check.

| Change, by itself | Before | After |
|---|--:|--:|
| A second radio, with no stripes | 849, 858, 844 | 721, 605, not run |
| Stripes | 721, 605, not run | 445, 462, 475 |
| Another radio's chunk worth 0.3, and not 0.1 | 445, 462, 475 | not run, 464, 486 |
| Twice the bias towards the own stripe, and a `lag` of 0.5 | 445, 462, 475 | not run, 463, 467 |
| Chunks 0.7 times as large | 445, 462, 475 | 449, 452, 471 |
| Chunks in order, as below | 445, 462, 475 | 489, 483, 476 |

Only the stripes were kept. The busiest pair of boats carried 2.0 to 2.4 copies without them, and 1.45 at most with them.

## Where the seconds go

A pipeline of `n` chunks over `h` hops takes `3(n - 1) + h` rounds, of 6.27 s each. With 42 chunks and 9 hops that is 828 s on one
radio, and 433 s on two. The convoys took 849 and 445. The second radio halves the first term, and leaves the filling of the
pipeline as it was. Halving the chunks would halve that, but a round's margin and election would then take about 5% more of all
rounds, which by the same sum gives 434 s. The run with smaller chunks agrees. So 415 s needs cheaper rounds, or both radios
sending one chunk in common rounds of half the length. That is a joint schedule, which a dead or missing radio would break.

## A quick radio on a third of the boats

The third is chosen so that it is connected and every boat has a neighbour in it, and its radio has 11 Mbps. It holds the delta
after about 190 s. The rest is the first radio's work, with a sender in range of every listener.

| Design | Seconds |
|---|--:|
| No stripes | 447, 512, not run |
| Stripes in proportion to the rates | 527, 541, 746 |
| A radio with under a quarter of the rate is dealt nothing, and ties go by the listener's stripe | 506, 597, 704 |
| That, and chunks in order | 467, 457, 619 |

My first guess was that the stripes spoilt the order in which the quick radio brought the chunks. Mending that gained nothing. The
trace then showed that a sender which holds everything always finds a fresh chunk that more listeners lack than any hole. So
listeners came to lack different chunks, starved, and turned the fleet wary. Now each chunk that a listener lacks counts for 0.7
of the one before it, but only at a sender that a far quicker radio feeds. This may also be why gateways once did better on a
slower backhaul, which I have not tried. Without subtree weights, survey and patrols took 491 and 556 s, and with a stricter
`least_gain` and `least_share` 473 and 551. Neither was tried together with the order.

**On fresh fleets this case is not solved.** With seed 6100017, the three fleets took 440, 504 and 1,168 s with chunks in order, and
462, 680 and 946 s without. Those patrols take 713 s on one radio, so there the quick radio makes the delivery slower, which it must
never do. They took 858 s without subtree weights, and 1,036 s with the stricter claims. I have not found the cause. Subtree
weights are the first suspect, since they favour relays that nobody needs once the quick radio has passed them. The second is
that holders far apart begin several schedules.

The busiest pair carries up to 2.6 copies here. Two fitted boats get the delta by the quick radio, and one then overhears the
other sending it to the rest. Nothing yet spreads those turns among senders. A second radio of half the range gave 2.2 once.

A quick radio also took a slow strait for a liar, and turned the fleet wary. Its check of the pace now goes by the first radio.
On eight boats that took the notes of wariness from 14 to none.

## The other cases

| 150 boats | Fleet | Seconds | One radio |
|---|---|--:|--:|
| Two radios | convoys, seed 6100017 | 456 | 868 |
| The first dies on the ten busiest boats at 200 s | The same | 588 | 868 |
| The second does | The same | 583 | 868 |
| Both on the air of `sea` | The same | 619 | |
| 10% of even traffic on the first, which lost 2.9 points more in its worst minute | The same | 781 | |
| The first dies everywhere at 200 s | survey and patrols, seed 1 | 680, 694 | 858, 844 |
| The second is on a random half of the boats | The same | 595, 600 | 858, 844 |
| The second has half the range | The same | 842, 839 | 858, 844 |

| 1,000 boats, seed 6100017 | Fleet | Seconds | Copies on the busiest pair |
|---|---|--:|--:|
| Two radios | waterways | 413 | 1.39 |
| Two radios | outposts | 462 | 1.41 |
| Three radios | patrols | 416 | 1.74 |
| 11 Mbps on a third | survey | 726 | 2.07 |

On 30 fresh fleets of all ten kinds, from seed 78001, two radios took 474 s on average and 619 at worst, which is 0.553 of one radio's time. One of the outposts carried 2.04 copies.
The targets for the last two rows were a mean of 310 s, and 600 s.

Of 133 small random fleets from seed 700000000 on, two failed. In 700000134 the story waited for boats whose first radio it had
switched off, and the swarm no longer draws that. **Seed 700000101 is open:** the first radio took 0.313 of the air under a cap
of 0.3, beside an uncapped second radio on half the boats. Fleets of hundreds were left out, for their cost.

## On real daemons

    driftnet-lab fleet waterways --seed 2450102 > /tmp/fleet.csv
    driftnet-lab rig scenarios/canary-channel.toml --seed 2450102 --set fleet.positions=/tmp/fleet.csv --set fleet.model=46MB --set radios.2.kind=channel --data /dev/shm/fleet

**The one run failed, and did not confirm the simulator,** which takes 418 s. Of the 1,000 daemons, 23 exited at their start with "Resource temporarily unavailable". The machine
allows 32,768 threads, and a few other small fleets were running, so that limit is the likely cause. The other 977 held the release after 644 s, with a median of 623 s for the simulator's 393.
The processors were about 85% busy, but the emulated radio was only 2.3 ms late at the 99th percentile, so lateness does not explain it. The busiest pair carried 0.89 copies on the first radio
and 0.65 on the second, where the simulator has 0.69 on each. That seemed to point to a second radio that started late or ran slowly.

But the median daemon had waited 103 s for a core, and had used one for 13 s. With cores to spare, 60 daemons on the same kind of fleet took 160 s over 15 MB, for the
simulator's 162, and each radio carried the same. So we guessed that the other fleets had starved the daemons.

**A second run, alone on the machine, showed that guess to be wrong.** On acfffc55 all 1,000 daemons started, no promise was broken, and the radio was 2.3 ms late at the 99th percentile.
The last boat held the release after 625 s, with a median of 598 s, and the simulator still takes 418. The busiest pair carried 0.70 and 0.79 copies. The median daemon again waited
115 s for a core, although a quarter of the processors' time was idle near the end. Three boats had each counted about 190 rounds on their two radios together, which needs only 126 for 42 chunks.

We have not found the cause. The daemons all wake for the same frames, so 32 cores may still be too few for 2,000 radios. Or a real host may have a fault that shows only in a large fleet.
The same fleet on several machines would tell those apart. [On eleven](730-the-main-job-on-many-machines.md#the-host-or-the-product) it took about 500 s.

## The designs that lost

These come from a model that loses no beacon, made before the work began. The figures are for the archipelago, which takes 799 s
on one radio in that model, and 434 s with stripes.

| Design | Seconds | Why it lost |
|---|--:|---|
| Two independent elections over all chunks | 706 | Both choose the same chunk. |
| One election for both radios | 452 | It is no quicker than stripes, and ties the radios together. |
| One radio, retuned among three or four channels | 466, 456 | It needs dozens of switches a round, of a few milliseconds each. Drivers take from 1 to 450 ms, and vessel control would find half the boats away. |
| Each sender picks its own rate | 787 | A quick sender jams as far as a slow one, and reaches fewer. |
| Gateways on 3% or 10% of the boats | 596, 529 | Neighbouring gateways jam each other. |

One channel four times as wide took 269 s in the simulator, with no new code, where the fleet could spare 30% of its range.
