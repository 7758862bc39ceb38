# 661. Two copies over all radios

## The problem

Sending a delta once costs 1.4 copies. A relay that sends it on the first radio for boats that have no other, and on the second
for those that do, is heard twice by the latter. Where it alone can serve both sorts, two copies and the second radio's gain
exclude each other. So the question was how much can be had without slowing the last boat.

## The options

A station counts the symbols that it sends of chunks which another of its radios has sent. Each cell has the seconds for 45 MB to 100
boats, and the copies on the busiest link, from one run on the seeds that were used for tuning. "Short" is 11 Mbps at half the range, "third" is 11 Mbps on a
connected third, and "half" is an equal radio on a random half. The first row lacks the mends of [entry 660](660-a-further-radio-must-not-slow-a-delivery.md).

| Option | Bay, short | Convoys, short | Bay, half | Convoys, half | Bay, third | Convoys, third | Survey, third |
|---|---|---|---|---|---|---|---|
| Before | 943, 3.10 | 1,074, 2.65 | 836, 2.29 | 841, 2.17 | 469, 2.30 | 452, 2.68 | 515, 2.65 |
| Those mends | 851, 3.10 | 849, 2.76 | 836, 2.20 | 841, 2.17 | | | 495, 2.47 |
| The further radio stops at 0.25 copies resent | 846, 2.23 | | 836, 2.17 | | | | |
| It stops at 0.2, with an early handicap | 825, 1.96 | 848, 3.17 | | 842, 1.71 | 652, 1.63 | 661, 1.68 | 737, 1.73 |
| A handicap of 100 points, from 0.15 copies | 829, 3.10 | 843, 2.15 | 851, 1.51 | 841, 2.04 | 575, 1.77 | 453, 2.02 | 517, 2.16 |
| The same from 0.3 | 827, 3.10 | | 835, 1.90 | | | 435, 1.99 | 480, 2.27 |
| **That, and the newest chunks left to the first radio** | 721, 2.31 | 843, 2.77 | 837, 1.91 | 841, 1.94 | 551, 1.94 | 477, 2.12 | 501, 2.17 |

Stopping keeps the limit in most runs, but costs a partly fitted fleet half of its gain. Nor is it a guarantee, since a quick radio has
sent everything before the first has resent anything. The handicap only hands the turns to other boats, where there are any. It may
have cost the bay 80 s with a third fitted.

The last row adds a rule for a relay whose first radio sends three quarters of all that it gets. Its further radio then leaves out the
three newest chunks, and so mends only what listeners have missed. I cannot explain why that made the bay 100 s quicker, and it may be luck.
Once shore made [a timetable](670-a-timetable-from-shore.md), the short radio gave 837 s and 2.77 copies on the bay, and 842 s and 2.49 on the convoys. One radio
took 836 and 840 s.

**The limit is still broken at some lone relays.** A radio that loses 60% of its frames also still gives 2.2 copies, since each of
its chunks costs 2.6. Promise 5 is about the mean over links at 20% loss, and the limit on the busiest link is our own.
