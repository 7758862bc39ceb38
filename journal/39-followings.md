# Who matters in an election

**The problem.** `kestrel-channel` took 817 to 874 s against a promise of 900, and `wide-sense-channel` 1,061 to 1,139.
A trace by round showed the last island's strait sending only 12 chunks in its first 46 rounds. Its relay counted as one
listener against an island's sixty, so it was served only once it had fallen four chunks behind them. It never won that back.

Most options were sifted in a throwaway model (†): the same greedy election with perfect knowledge, one chunk a round, under a
second a run. It came within two rounds of `sim` on the archipelago and on `isles`. Figures marked ‡ are from `sim` built with tiny
symbols that hold the air as long as real ones; "9 MB" there is cut into 42 chunks, like the main job. All seeds were used for tuning.

## Weighing a listener

Rounds†, for the archipelago and as the mean of 13 fleets. Rows differ by about one round from noise alone.

| A listener's weight, times | Archipelago | Mean | |
|---|---|---|---|
| nothing | 131 | 144.9 | |
| nothing, with the election's four constants tuned | 130 | 144.1 | |
| and how often it has lately sent | 128 | 141.6 | Needs no message, but learns too late. |
| and its betweenness among its neighbours | 124 | 141.1 | Has no direction: slower in a round sea entered from its edge. |
| and the root of the boats fed through it, for each of its feeders | 128 | 139.6 | One number on the air, not two. |
| **and the root of the boats fed through it, over its neighbours** | **126** | **138.5** | |
| that, and betweenness or recent turns as well | 124, 127 | 138.1, 137.6 | Not worth a second idea. |

Worse than nothing†: favouring listeners further from shore than the sender, senders with a large following, or listeners that reach
boats the sender cannot (by up to 40 rounds). A search that could also hand lag up the slope set it to zero. That is why
[backing a relay](14-where-the-time-goes.md) failed: what a relay needs is a fixed head start, not the weight of the moment.

| 9 MB‡ | Before | With followings | And the constants |
|---|---|---|---|
| `isles`, six seeds | 213 to 221 | 208 to 213 | 206 to 208 |
| archipelago, three | 201 to 208 | | 195 to 200 |
| `bay` | 203 to 208 | | 200 to 203 |
| `edge` | 205 to 212 | | 205 to 212 |

Stickiness, impatience, caution in blending, more tidiness and a flatter lag then changed nothing beyond the noise, or lost.

## A wide carrier sense

The limit on overlap was the trouble: with `sense = 1.5` the archipelago needs 136 rounds† if distances are known, about 155 under the best
fixed limit, and over 200 if no neighbour may be shared. But most turns go to the same few relays, so a sender now remembers each rival.

| `sense = 1.5`, 45 MB‡, mean of three or four seeds | `isles` | other isles | `bay` | `edge` |
|---|---|---|---|---|
| The limit alone (`isles` took 1,039 without followings) | 995 | 1,052 | 974 | 1,041 |
| Remember rivals that slowed us | 938 | | | |
| and those that did not | 915 | 997 | 965 | 1,001 |
| **and ease the limit only for a new one** | | **952** | **946** | **1,005** |

Claims are heard three hops off, so a rival need not share a neighbour. Allowing that took `straits` at 1.8 from 1,256 to 1,161 s,
which is the model's best; `isles` at 2 from 1,589 to 1,453; and `bay` at 2 from 1,566 to 1,366.

**The archipelago did not gain:** 1,084 and 1,115 s. A floor under the limit, easing it faster, quicker complaints and a wider
margin did not clearly help. Ending a shared turn before the election was slower (1,681 s on `isles` at 2).

## What the speed cost, and thrift

On `scatter`, a thin fleet, the new constants let one relay send every chunk twice: 2.8 copies on a link. Among 15 thin fleets they
did so on three, and the old code on one.

| Thin fleets, 20 MB‡ | Busiest link | Cost |
|---|---|---|
| The old constants | 2.5 | 3.5% |
| Withdraw when all our listeners are jammed | 2.2 | 4% on `edge` |
| Hold back a boat that repeats chunks | 2.2 | none |
| or whose listeners are often jammed (`10fc444`) | 1.96 | 4%, and `kestrel-channel` took 832 to 857 s |
| **Hold back a boat that has had over 35% of the rounds** | **1.76** | about 10 s on `kestrel-channel` |

## Faults that the traces showed

- Two neighbours that both won both stopped, 8 times of 8 in one run: one by lot, the other for a distant rival that it blamed.
- A change of tempo with one round's notice left whole islands on the old one for several rounds, in 9 runs of 12. With three rounds it is
  one in six. Having important boats repeat the news helped as well, but was not needed.
- A slow disk missed the same top-ups in every round. On a line at 1 MB/s, 40 seeds took up to 242 s, and now 157.

## Tried or reckoned, and left

- *The margin, in fades.* On `isles` with the rough radio, 0.6 and 1.8 deviations both took 1,159 s against 1,125.
- *Letting a sender run over* for a relay that is a few symbols short. On paper each overrun shortens two other turns, so the gain is about 1%.
- *Start-up* is 2 s beyond the first chunk's own air, and the silences 27 s. Neither was touched.
- *Links.* Offering first what no neighbour has changed nothing (97 and 166 s, against 98 and 164). Shore's 7 s of syncing stays: it
  would take a second format on disk, or sending what is not yet saved.

**Wrong guesses.** That tiny symbols would make `sim` quick: the time is in the protocol, not the bytes. That constants tuned for time alone
were harmless. That waste is best measured directly: in a crowd, jammed listeners are the normal case.

## Results

In `sim` with real symbols and a 50 MB model, on tuning seeds. "Before" is the five seeds of [14](14-where-the-time-goes.md).

| Seconds | Before | Without thrift (`0a226cd`) | With it (`f287329`) |
|---|---|---|---|
| `kestrel-channel` | 817 to 874 | 816, 826, 820, 824, 828, 807 | 832, 858, 818, 824, 820, 831 |
| `slow-radio-channel` | 894 to 969 | 899, 896 | not run |
| `rough-channel` | 1,048 to 1,123 | 1,029, 1,035 | not run |
| `wide-sense-channel` | 1,061 to 1,139 | 1,084, 1,115 | not run |

A share of 40% won nothing back (812 to 851 s‡) and let a link carry 1.97 copies. Thrift is a brake and no proof: a relay whose
listeners are never jammed is not held back. A following is not signed, so a captured boat can claim the largest.
