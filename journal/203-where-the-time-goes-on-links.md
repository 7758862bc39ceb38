# Where the time goes on links, and what any design could reach

One link carries 45 MB in 239 s. That floor is far below what a fleet can do, because every boat must send as much as it receives, on average, from the first second to the last.
Three tools in [203-models](203-models) show how far. Every figure here is from one seed that was also used for tuning.

## The account

[The harness](203-models/harness.rs) is that of [entry 132](132-standing-feeds.md). It now samples every radio, and can imitate the kernel's shaping. With a quick manifest and otherwise the earlier protocol, the archipelago took 313 s:

| The average transmitter | Seconds |
|---|--:|
| Sends symbols that are needed, or lost | 239 |
| Sends symbols past a chunk's end | 0.5 |
| Sends offers, receipts and needs | 9 |
| Has symbols queued, but all their receivers are busy | 26 |
| Has nothing that a neighbour will take, in the first 48 s | 19 |
| The same, in mid-transfer | 6 |
| The same, in the last 26 s | 11 |

The symbols past a chunk's end, which we had suspected, cost nothing.

## The floor of a fleet's shape

[A linear programme](203-models/floor.py) finds the best rate that the radios allow, with no latency or talk. For drawn fleets of 40 it gave 238 s for five kinds, and 245, 260, 278 and 289 s for four others.
The survey needed 477 s, because one relay is the only way to two groups. The programme is too slow for 1,000 boats.

## The cost of latency

[A model in slots](203-models/slots.rs) gives every boat perfect knowledge and free talk, and pairs senders with receivers afresh for each chunk. Its one cost is the delay from ordering a chunk until the receiver can offer it.

| That delay | Archipelago | Bay | Isles |
|---|--:|--:|--:|
| 0.2 s, which is the chunk's own airtime | 261 | 272 | 272 |
| 1.2 s | 281 | | |
| 1.6 s | | 284 | 294 |
| 2.4 s | 300 | | |
| 3.2 s | | 305 | 310 |

Our delay is about 2 s, of which 1.3 s pass between a chunk's first symbol and its last, since it shares the radio with the other feeds. With fewer feeds the delay falls, but a sender more often finds all its receivers busy.
In one harbour it was blocked for 11%, 9%, 7.5% and 5.7% of the time with 3, 5, 8 and 11 feeds, while talk rose from 3% to 5%. That is why the optimum is so flat.

So 280 s on the archipelago needs, all at once, a delay under 0.7 s, no more than today's talk, and no blocking. We know of no design that has all three. Rounds on a common clock would end the blocking,
but their pairs must be agreed over links that lose a fifth of the talk, and each round needs a gap for it. We reckoned that at about 295 s, and did not build it.

The model also ranked the policies, as the mean of nine fleets with a delay of 1.6 s:

| Policy | Seconds |
|---|--:|
| Feed the boat that lacks most of our chunks, with a scarce chunk that we have not sent before | 281 |
| Feed a random boat | 378 |
| Forget what we have sent | 299 |
| Favour boats whose radios are idle, a little; a lot | 286; 295 |
| Favour boats that are further from shore | 283 |
| Also favour boats that hold the fewest chunks | 280 |
| Let idle senders choose first | 277 |

Giving fresh chunks to idle radios had been the next idea on our list, and it loses.
