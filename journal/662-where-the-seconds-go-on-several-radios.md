# 662. Where the seconds go on several radios

**No change here was kept, and the targets for two radios, three radios and a fitted third are still missed.** Every figure is the
seconds until the last boat holds 45 MB, from one simulated run. Unless it says otherwise, it is from before
[the timetable](670-a-timetable-from-shore.md), which also runs on further radios.

## Two radios: from 368 s to 474

| Part | Seconds | How it is known |
|---|--:|---|
| Three copies, shared by two radios | 368 | The roofline |
| A round's margin and talk: 6.3 s for a chunk of 5.83 | 29 | The traces, over 63 rounds |
| The first chunk's six further hops, in a fleet of nine | 38 | A round for each |
| The wait for the manifest, the first ask and the probe | 4 | The first relay sends at 10 s, and the probe's chunk takes 6.3 |
| Rounds that the election loses | 35 | What is left of the mean |

The start is not worth attacking. The last part is no duplication between radios. In the traces a relay is jammed or passes a
newer chunk first, and later spends three rounds on the hole. One radio loses about as many rounds: 100 boats of the survey took 141 rounds for
a pipeline of 132, and on two radios 80 for 69. So that cost does not shrink with more radios, and its mend is the single radio's.
With no round lost, nine hops would still take 439 s.

## Three radios

The early trial took 310 to 316 s on the archipelago, and this program took 335 in one run. The 416 s of [entry 601](601-stripes.md) were on
patrols, which the trial never played. With a slightly different story those took 444 s, and 431 with [entry 660](660-a-further-radio-must-not-slow-a-delivery.md).
Their median was 343 s, and the last boats lie behind a chain of lone relays. So most of the gap was the fleet. The trial's weights
were about 0.7 times as steep as ours, which may explain the rest, and was not tried.

These are means over eight kinds of fleet, of 60 boats, on seed 2. All but the first row take other radios' chunks from the near end.

| Change | Seconds |
|---|--:|
| None | 317 |
| Other radios' chunks from the near end | 322 |
| `foreign_worth` of 0.3; of 0.03 | 326; 316 |
| `stripe_bias` of 0.2; of 1.2 | 323; 314 |
| Chunks 0.75 times as large | 319 |

The near end had gained 12 s on three other fleets, which was chance. On those three, chunks 0.6 times as large lost 12 s, and
`in_order` for every sender lost 15.

## A quick radio on a connected third

On 100 to 300 boats this now takes 480 to 580 s. A survey of 1,000, on seed 6100017, took 682 s. The fitted boats were done at 170 s.
The rest gained a chunk every 2.3 rounds, and then spent 90 s on holes, in plans of many short XORed parts.

| Change | Fleet | Before | After |
|---|---|--:|--:|
| No boast check, and a slow listener's weight by what one radio would have brought | 150 patrols; 100 of the survey | 575; 495 | 556; 520 |
| That, and fitted boats ignore subtrees and the phase | The same | 575; 495 | 551; 496 |
| With the timetable, fitted boats get its points in every round | 100 convoys; the bay | 484; 566 | 545; 571 |
| `in_order` of 0.4, and `lag` of 1.1 | 300 of the survey | 536 | 535 |
| No subtree weights | The same | 536 | 497 |
| `least_gain` of 4, and `least_share` of 0.5 | The same | 536 | 493 |
| The last two together | The survey of 1,000 | 682 | 611 |

The last row is the best lead. With a holder beside every listener, a round that jams anyone costs more than it brings, and no relay
matters. But it was set for the whole fleet, whose defaults are tuned for one radio. A boat would have to learn from its neighbours'
beacons that holders are all around it, and that was not built.

## The other cases, on 1,000 boats

These are waterways, on the fresh seed 6600001, with two equal radios. The second radio's death was played only on small fleets.

| Case | Seconds | Target | Copies on the busiest link |
|---|--:|--:|--:|
| Both on the air of `sea`, without its drift and slow processors | 673 | 900 | 1.50 |
| 10% of even traffic on the first, which lost 2.1 points more in its worst minute | 821 | 900 | 1.74 |
| The first dies on every boat at 200 s | 652 | One radio's time, which was not run. The best of 30 other fleets took 711 | 1.40 |
