# Bounds on what a neighbour says

**The problem.** An independent check sent one ballot of 150 bytes, and the whole fleet kept a round of 18 hours. Another broke the cap.
Our attackers had only ever flipped bytes, and two ballots must agree, so the lab had not seen it. We wrote two that take more care:
`usurp` makes up a consistent beat, and `edges` repeats any message with its numbers at the edges of their ranges.

Figures are seconds to the last boat in `sim`, on 16 seeds: a strait of six hops, 45 MB, 850 s in peace. The liar talks for the first 100 s.

| | `usurp` | `edges` |
|---|---|---|
| Before | 837 to 3,469, and two runs unfinished after an hour | 862 to 1,161 |
| After | 838 to 986 | 864 to 966 |

## Options

| | |
|---|---|
| Bounds alone | Needed, and not enough. A round four times too long is a lawful round, and a false conductor never puts it right. |
| Shore signs the tempo | The strongest, while a release comes from shore. But beats also begin on islands, and the transfer holds no key. |
| Any sender takes over from a silent conductor | Keeps the clock, and so keeps a false latency too, which only a sounding measures. |
| **A lease** | Chosen. The conductor renews the beat with its own figures and believes nobody else's. A beat that nobody renews ends, and a new one is sounded. |

We then went through every field for effects that outlast the liar. There were more than we had guessed:

| A lie about | Lasted | Now |
|---|---|---|
| The weather | 190 rounds | Figures flow only towards shore, so they cannot circle and need no slow fading |
| Timings and deliveries | 128 samples | An old sample stays only while recent ones bear it out |
| How near two senders may be | For ever | It eases with time |
| What an honest boat lacks, or asked for | For ever | Its best is forgotten when it keeps saying otherwise |
| Whom an honest boat hears | Up to 40 minutes | Lists are repeated in a beat |
| The last beat's latency | Into every later release | Latency is always measured afresh |
| Eight made-up blends of one chunk | While senders blend | A new blend displaces the smallest |

## What it cost

| | Before | After |
|---|---|---|
| Archipelago, eight seeds | 812 to 831, mean 820 | 817 to 838, mean 825 |
| `isles` at a sense of 1.5, twelve seeds | mean 920 | **mean 979** |
| `straits` with fades, twelve seeds | mean 1,286 | mean 1,295 |

The second row is the price of forgetting: half of it from the limit that eases, and half from the rivals that expire.
Under a cap a lease lasts for 16 chunks, which can be far more than two minutes. Renewals travel with the rounds, and rounds there take a minute.

## Wrong guesses

- *That the tail is shorter than a lease.* Shore left when its neighbours were done, the beat lapsed far out, and the pulls that followed broke
  a cap in 11 runs of 16. Boats then stayed while a neighbour further out used the beat. That chain broke once in four runs of the archipelago,
  which took 930 s. Now every boat stays until the beat has been idle everywhere.
- *That a hungry boat should pull after one lease.* Under a cap with a wide sense, that alone took the busiest radio from 19% to 21%. It waits four.

## Bad weather, again

A test's limit for a storm on the far boats had been eased from 1.67 floors (164 s) to 1.8 after it failed. It is back. A trace showed the
time going at the start: until the rounds were lengthened, each hop in the storm fell a few symbols short, and lost three rounds.

| Mean of 16 to 25 seeds | |
|---|---|
| As it was | 164.5 |
| Longer rounds, for the bias in a best-of-five | 171.3 |
| A sender judges the weather by its first clear turn, without waiting for five rounds | 163.0 |
| And the first change of tempo waits for that news | 161.8 |
| **And a top-up keeps most of the margin**, since a second miss costs three more rounds | 160.7 |

The test's own seed passes, but this is thin: a few seeds in sixteen still take 164 to 169 s.

## Three more tests that passed by luck

The new formats moved the dice, and three older tests failed. Each had failed on other seeds all along.

| Test | Failing seeds before | Cause, and change | After |
|---|---|---|---|
| A rollback reaches an island that is busy pulling, in 10 s | 1 of 30, then 3 | Three frames had to get through a burst. The newest rollback now goes with every inventory | 0 of 60 |
| A boat is mended beside a long beat | 1 to 2 of 100 | Providers were charged for asks that nobody answered. They are now charged for symbols heard | 0 of 100 |
| No link carries 1.8 copies on a short line | 15 of 100 | Shore sent while a weaker sender jammed its only listener. Its sounding now counts against its share of turns | 0 of 100 |

Withdrawing whenever every listener is jammed cured the last one too, and cost 3% on `edge`.
