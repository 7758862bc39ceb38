# A cheaper cap, and radios that are slow to answer

## The cap

**The problem.** With [rests](59-rests.md), a cap of 0.3 took 35% longer than its share implies, and we wanted 15%. Most of that was 90 frames in every ten seconds, left spare in case two senders defer to each other.

Such a clash begins when a round does, and ends when one sender is told to stop. So the spare frames are now all in a round's first three rests, and there are 45. Runs take 96% of what the cap allows. Where a cap allows
few frames, or chunks are short, more is left unused, since clocks that differ and the election then weigh more.

That brought a cap of 0.3 from 3,900 s to about 3,200. [The radio](../docs/radio.md#leaving-air-for-vessel-control) has the times on fresh seeds.

Pull has no common clock, so it can only back off when it finds the air too busy. It now backs off less sharply and for longer, which held the cap better and was quicker too.
Beside a schedule it keeps the schedule's rests.

**No gain, and not kept:** confining beacons and the probe's bursts more tightly under a cap; letting a pull go faster while the schedule is idle.

**That gave up some margin, and our tuning runs hid it.** The few with wide carrier sense held the cap up to a sense of 2, but fresh seeds of 45 MB did not: 31.4% under 0.3, and 21.5% under 0.2. The peak that we traced was the first three seconds of one round.
We then tried to buy the margin back, on `isles` with three tuning seeds. The air is the worst of the three.

| | Time at 0.3, over the uncapped time divided by the share | Air at 0.3, sense 1.5 | Air at 0.2, sense 2 |
|---|---|---|---|
| As it is | 1.14 | **0.302** | **0.208** |
| 70 spare frames | 1.16 | **0.3001** | **0.213** |
| `cap_scant_frames = 160` | 1.19 | **0.305** | 0.194 |
| A slowed sender always stops | | **0.303**, and 9% slower | **0.218** |
| The spare frames in two rests | | **0.304** | **0.211** |
| [Before](59-rests.md#what-failed), on other seeds | 1.35 | 0.279 | 0.195 |

None holds both caps, so we kept the quickest, and the docs tell an operator with such radios to set the cap a tenth lower. A coordinator that lowers the duty when it hears of clashes would do that by itself. It is not built. [69](69-spells-and-guests.md) found that the cause was another, and mends this and the next.

**Pulls leak more.** Whole models that move by pull among radios with wide sense reached 38% under a cap of 0.3,
and [the swarm](64-a-wider-swarm.md#still-failing) found 58% under 0.5. A boat cannot decode the senders that it senses, and the daemon does not read the radio's busy time. That, or carrying whole models in the schedule, would be the mend.

## Latency and fades

**The problem.** With 500 ms of latency, fades of 10 s and a sense of 2, plain pull beat the schedule. We took each alone, with 45 MB.

- **Latency.** Twelve steps of half a second filled the whole round, so needs were told before a listener had heard any of it. There are now fewer steps where they would span over 80% of a round, and a round allows for
  the latency of its last symbol. That took 1,261 s to about 1,045.
- **Fades.** The probe asked one boat, and failed in 5 of 14 runs with fades of 5 s. It now tries others, and failed in none.
- **Clocks.** Each hop joins a little behind the last. A new member's leeway for putting its clock forward was halved in each round, before that error had been passed on. It now lasts five rounds.
- **Short rounds** have shorter steps, and a small change of parameters no longer holds up an urgent one.

| Seconds, on `isles` and `bay` | Schedule | Pull |
|---|---|---|
| 500 ms of latency | 1,045 | 1,849 |
| Fades of 10 s | 934 | 1,600 |
| A sense of 2 | 1,253 | 1,663 |
| All three | **about 2,000**, and 2,100 with no positions | 1,846 |

**With all three, pull still wins.** Our guess is that a clash is told half a second late, over a link that may be in a fade, so it lasts for most of its round. We did not confirm that, and did not measure a tenth more of each.
On such air, set `strategy = "pull"`.

## Tests with little to spare

`bad-weather` is over its limit on 4 of 80 other seeds, where it was on about one in three. `far-boats-refuse-the-newest` takes 894 s of its 900, and is over on 1 of 16 other seeds.
