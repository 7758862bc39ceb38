# One account for the radio (undone)

**[A second attempt](354-one-account-for-the-radio-again.md) is in the program.** This one kept the cap, but stalled a whole model on the slowest channel. The code is in commits 22c4e9d5 and d954c8ff.

**The problem.** Each class of talk kept to its share, and each pull to its pace, and the cap was broken all the same. We listed the frames in the worst ten seconds of each story.

| Story | Cap | Used | What filled the air |
|---|--:|--:|---|
| Sixty canaries at 100 kbps | 20% | 31% | Eleven boats answering pulls, nearly all for one chunk: 25%. Reports: 3%. |
| Swarm seed 30139882 | 40% | 89% | Symbols from some twenty boats of one crowd, each at a pull's pace: 72%. |
| A recall among 24 boats | 20% | 16% | Reports: 7 to 12%. The rollback: 3 to 7%. |
| Swarm seed 3200003031 | 20% | 21% | Three boats' symbols: 16%. Two probes' signed pings and their answers: 4%. |
| Swarm seed 3200001427 | 50% | 53% | Five boats' symbols: 46%, as the fleet changed from one schedule to another. |

A pull's pace left room for eight senders, and nothing kept them to eight. On a slow radio the askers even multiplied them: an answer counted as over after 2.9 s of silence, while its sender rests for 3 to 10 s between symbols.

**The design.** A station on a capped channel charges every frame that it sends or hears to one account. While that is overdrawn, pulls, route adverts and all reports but alarms slow down. Records and alarms never do. Nothing stops altogether, since a liar can overdraw the account. An asker also waits out two of a provider's rests.

**What was tried,** on the sixty canaries:

| Variant | Over the cap | Worst | Seconds to deliver 20 kB |
|---|--:|--:|---|
| Before | 11 of 12 | 30.7% | 326 to 437 |
| The asker's wait alone | 9 of 16 | 23.2% | 417 and 447, on two seeds |
| Talk gives way, alone | 14 of 16 | 28.6% | 343 and 378, on two seeds |
| Both of those | 3 of 16 | 22.3% | |
| **And a symbol is put off by up to three rests** | **0 of 12** | **16.7%** | **465 to 621** |
| By up to seven rests | 0 of 12 | 17.3% | 464 to 653, and two not in 20 minutes |
| Three rests, and the asker waits for five | 0 of 12 | 16.5% | 473 to 786 |

Seven rests looked best until we timed the deliveries. The last row let 30139882 reach 45%, where the chosen one gives 33% in the same first 150 s. In our first runs the pulls seemed not to matter, because a wrapper hid the account from them.

With a quarter of the cap to spend, in place of 0.35, the air was emptier still. The cap did not need that.

**What it cannot do.** The account sees only frames that are decoded. It does not see a schedule that is sensed but not heard, it does not slow a probe or a schedule's turns, and it is not kept on links, where the overrun is a rollback's own first frames.

## Why it was undone

In the story of the sixty canaries, three boats also need a whole model, which [was slow already](bugs/E16-a-model-stalls-on-idle-air.md).

| Variant | Settled within three hours |
|---|--:|
| Before | 6 of 8 |
| The asker's wait alone | 4 of 4 |
| The account as above | 0 of 4 |
| The account idle during a schedule | 0 of 4 |
| Pools close, but equal parts are not slowed | 1 of 4 |
| Both of the last two | 1 of 4 |
| Route adverts do not give way | 0 of 8 |

Slowing route adverts was a mistake, which `when_a_search_begins` caught, but it was not the cause. In two stalled runs, shore won one round for the model and no boat won another in 100 minutes. The account does its harm even if it acts only before the schedule begins, when it makes the small release some 200 s later.
So our guess is that this exposes an older stall, in a search whose 600 s are shorter than that radio's round. Trace that first, and then try the account again. With it, seed 30139882 fell from 89% to 33% and settled in time.
