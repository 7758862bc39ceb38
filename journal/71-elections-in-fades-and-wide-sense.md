# Elections in fades, and with wide sense

**The problem.** With 500 ms of latency, fades of 10 s and a sense of 2, plain pull beat the schedule. We had tried that on two fleets, and guessed that clashes were told too late.
On six drawn fleets of 200 it took 2,437 s against pull's 2,101. Fades of 5 s alone took 1,300 s in waterways of 1,000 boats, where [a model of rounds](66-what-the-election-got-wrong.md#a-model-of-rounds-alone) takes 780.

Unless a row says otherwise, figures are means over four to six tuning fleets, one seed each, with 45 MB. One fleet's time varies by about 5% from seed to seed, and by 10% on the harshest air. So a small gain here is not proven.

## Where the time went

| Four fleets of 200, seconds | Alone | With latency | With a sense of 2 | With both |
|---|---|---|---|---|
| No fades | 860 | 1,039 | 1,814 | 2,287 |
| Fades, and the round's length pinned | 1,020 | 1,230 | 1,971 | 2,511 |

The sense is most of it, and the yardstick itself takes 1,220 s there. We then sorted every round's winners by what each had known.

| Seen | The rule that was wrong | Now |
|---|---|---|
| Rounds swung between 5 and 19 s | A sender that shares the air leaves slots empty. Listeners took that for loss, and the coordinator for a slow radio | Such a turn gives no figures |
| A latency of 516 ms for 500, so that every clock raced ahead | Pongs that were still on their way waited behind the probe's next symbols, and pushed the good ones out | Only the first thirty count |
| Boats put the sense at anything from 1.2 to 4 ranges. Being 10% out either way costs about 10% | Each learnt alone, from a few dozen trials | A claim carries its boat's figure, and each goes by the middle of 24. Most are then within 1.8 to 2.1 |
| The weaker of two interferers never heard of the stronger | Only a boat that heard both senders warned of a clash | Any neighbour of either that knows both claims does. That halved such clashes |
| In crowds with fades, one winner in five was blind to a rival | Steps were sized for the few claims of a steady pipeline. In fades nearly every boat has something to give | The coordinator lengthens them while over 12% of its listeners fall short |
| Hidden senders aimed at the same volunteer | Nobody knew whom it hears | It sends its list with its first beacon. This gained about 3%, which is within the noise |

| Seconds | Before | After |
|---|---|---|
| A sense of 2, six fleets of 200, unsigned | 1,540 | 1,464 |
| All three, the same | 2,184 | 2,035 |
| Fades of 5 s, four dense fleets of 360; steps 1.7 to 1.9 times as long | 985 | 835 |
| `rough`, three of those; long steps off and on | 947 | 880 |
| `sea`, the same | 1,166 | 1,127 |

Longer steps everywhere would cost about 5% on the default radio, where three times the talk saved no rounds. We first meant to size them by the talk that the coordinator hears,
but that is much the same on every radio. The share of listeners that fall short is 1% on the default radio, 15% on `rough` and 35% in fades.

## What signing did to lone relays

[Seconding](68-signed-talk-again.md) made one fleet of outposts take 1,475 s for 1,100. A lone relay is the only witness of the sender beyond it, and was believed only while boats upstream had lately heard it send. With three branches,
the rounds fell into a pattern in which they never could. So they sent to it while it was jammed, judged it slow, and starved it. Now a turn that a boat cannot hear keeps a proof alive, and anyone is believed when it says that it will
be jammed, which costs only itself. That fleet takes 1,149 s. The price is that a relay which is captured can stay proven, by claiming the rounds that another neighbour wins.

## No gain, and not kept

| Tried | |
|---|---|
| Senders that find they share the air go at half pace | 4% slower with a sense of 2 |
| Or stop by chance | Level |
| Never giving way to an interferer, so that carrier sense does all the work | 2,822 s for 1,814 |
| Working out that a far claim must fall to a stronger one, without waiting to be told | Level: it trades idle rounds for clashes |
| Stopping when a neighbour that has also won does not | Level |
| Claiming sooner or later; stickier claims | 2 to 8% slower |
| A weight of `e^(0.7 × lack)` | Open water gains 3%, and straits lose 5% |
| A margin of 2.5 or 4.5 deviations | Each about 1.4% slower |
| Control slots as short as they were unsigned; or a third longer | 3.7% slower; level |

## What is left

On the harshest air the election has eight hops of talk, and needs about twelve: a claim must go three hops to an interferer, its withdrawal three more, and so on. So some rounds are left to a claim that was withdrawn, and others are
sent blind. Even when boats are told the true sense, the schedule takes 2,100 to 2,250 s there. With the guard's checks off it was 7% quicker, so honest boats are sometimes muted. [The results](../docs/results.md) say where pull still wins.

**Wrong guesses.** That a steadier length of round would cure fades: pinning it gained nothing with fades alone. That a sender's queue, spilling into the election, was what made clashes repeat.
That fleets which miss their deadlines on the default radio do so for want of talk. In the model, all of 72 fleets meet theirs with 4% to spare, and real boats lose a round here and there that no one rule explains.

## Two tests that failed

These, and the figures for long steps above, are with signed talk, which was then the only mode.

Signing made `bad-weather` 3% slower, so that it was over its limit on a third of 24 seeds. Its rounds are short, and 7% of each was election. Such rounds now have nine steps for twelve. That is level on sixteen
fleets of 400 with 6 MB (157 s for 156), and takes the strait from 163 s to 161. Six steps cost 8%.
The test's own seed then failed again, by a hair. The coordinator followed every wobble of the far boats' figure, and changed the rounds five times in 100 s. With that smoothed, 64 seeds average 160.1 s for 160.9,
and about 6 of them are over the limit of 163.8, where about 14 were. So this test still has little to spare. A margin that allows for the far place's larger variance was slower.

With a sense of 3 and a cap of 0.2, 600 kB reached 20.4% on one seed in sixteen. The shortest rounds now leave a quarter more spare, and the worst of 24 is 19.5%.
