# Fast links

**The problem.** At 100 Mbps a round trip is 230 frames, and a chunk was 70 of them. A chunk took several round trips to make up its losses, and meanwhile the average radio had nothing to send for a fifth to a third of the time.
The figures are from [the harness](203-where-the-time-goes-on-links.md), for 30 MB on three fleets of 30 to 40 boats, with tuning seeds. The floors are 18.2 and 5.7 s.

| Mean seconds | 20 Mbps | 100 Mbps |
|---|--:|--:|
| Before, with chunks of 35 and 70 symbols | 32.4 | 14.9 |
| Chunks of 26, and [the changes for narrow places](204-narrow-places-on-links.md) | 28.0 | 12.1 |
| And spare symbols | 28.3 | 11.5 |
| And a receipt for every 4 symbols, not 5 | 27.5 | 11.3 |

**Chunks** no longer grow with `rate` until 100 Mbps. Beyond that the work for each chunk is the limit, as on loopback.

**Spare symbols.** [Entry 132](132-standing-feeds.md) found that sending ahead for losses gains nothing, and that still holds for a busy radio. So a provider sends a third more only while its orders would not fill a round trip.
At 2 Mbps that is almost never. With a looser condition it cost 0.8% there.

**What failed.** We expected fewer receipts to help, since at 100 Mbps each takes half a symbol's air. One for every 12 symbols was 4.8% slower than one for every 6, because the window is what limits a sender.
The radio's queue holds 64 frames, which is 14 ms, against 10 ms of jitter each way. Twice the window, paced by the configured rate, gained 5%. But the queue then dropped over 1% of frames,
as it could a rollback, and a link that is faster than its `rate` was no longer found out. We did not keep it.
