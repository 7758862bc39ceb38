# A common rest, so that receipts get through

**The problem.** Nine hops in a line ran at 70% of one hop's rate, however large the windows. In a line A, B, C, D, a receipt from C to B needs C's transmitter, B's receiver and the link between them.
Data keeps all three busy, so a receipt passes only when two of them are idle at the same moment.

| 20 MB in [the harness](132-standing-feeds.md); the floor is 106 s | Nine hops | One harbour |
|---|--:|--:|
| No pacing | 165 | 134 |
| A symbol every 1.03, 1.1 and 1.2 airtimes | 158, 157, 174 | 132, 132, 136 |
| Every 1.1, with windows of 300 symbols | 163 | 131 |
| Fewer receipts | 178 | 130 |
| All rest together for 20 ms in 250, on a perfect clock | 137 | 129 |
| Control frames carried for free | 122 | 122 |

We expected an even pace to work, since it leaves every radio idle for a tenth of the time. But the gaps of neighbours keep their phase, and can miss each other for seconds.

So relays rest together, for 3 airtimes in 32. Each offer carries its provider's clock, and a boat follows the providers that are nearer to shore. A station rests only while it is still fetching and its round trips are
60 ms over the shortest, so shore, a lone link and fast radios never do. In the final design, with clocks taken from offers, the rests take nine hops from 153 s to 144 and the neck from 201 to 165, and change nothing on the bay or the cove.

The rests go by `rate`. On a link that is slower than that, the queue fills them, and they gain nothing. They also cost time where a receipt never waits for the link, as on the kernel's shaping: there the cove took 66.4 s for 9 MB with them, and 63.6 without (one run each).
We kept them, since they gain far more where they are needed. Fewer feeds and shorter queues gained nothing on that network.
