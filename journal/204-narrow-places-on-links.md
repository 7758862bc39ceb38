# The narrow places on links

**The problem.** One harbour takes 275 s, but drawn fleets of 100 took 293 to 356. [The harness](203-where-the-time-goes-on-links.md) showed that everything behind a strait or a lone relay ran at 69 to 75% of the line's rate. It found four causes.

| Cause | Cure | Gain by itself |
|---|---|---|
| A feed that fills its link shuts out its own receipts, and so stopped after every window | *Coasting:* the provider assumes that up to 80 symbols have gone on arriving at the measured rate | 2.0% on average. A crowd behind one relay took 341 s for 370 |
| A gateway went on serving its own harbour. Its neighbours there always lack many of its chunks, so the boats beyond never seemed far behind | Lag is the difference in chunks held, which is near zero between boats that are level | 2.6% |
| A relay sent a tenth of its chunks twice. The newest were scarce in the harbour behind it, which outweighed the penalty for a copy | A copy weighs by how far its receiver is behind | 2.2% |
| An offer was made about three times, each with newly drawn chunks. The chunks of the first were then offered to a second boat while the first was ordering them | An offer keeps its proposals, and reserves one more than it expects to be taken | 1.4%, and 5.8% on fast radios |

The gains are means over five or six fleets of 30 to 100 boats, on tuning seeds. The first and last come from random two-level designs of about 75 runs, with standard errors of 0.4% and, on fast radios, 1%.
The other two come from one run of each fleet, and are good to about 0.7%.

The settings moved too: four feeds each way instead of five, orders a third shorter, less noise in a chunk's scarcity, and rests of 4 airtimes in 48. All together:

| 45 MB, in the harness | Crowd, 40 | Anchorage, 40 | Harbours, 40 | Convoys, 40 | Bay | Island, 100 | Line of 9 |
|---|--:|--:|--:|--:|--:|--:|--:|
| Before | 370 | 320 | 362 | 316 | 320 | 293 | 291 |
| After | 311 | 311 | 334 | **328** | 312 | 288 | 284 |

## What failed

[One patch](203-models/options.patch) has these as settings, read by a macro `knob!(name, default)` from the environment.

| Option | Result |
|---|---|
| Coasting for every feed, whatever its share of the radio | The radio's queue dropped 13% of frames at 20 Mbps. Silence from a boat with other providers means that it is busy |
| Coasting in place of the common rests | The crowd took 418 s for 341. The rests also pace the senders: without them, and with wide windows, an island's queues dropped 5 to 11% |
| Resting when receipts are 30 ms late, not 60 | A radio ten times faster than its `rate` took twice as long |
| Offers that stand, so that the receiver orders again by itself | 4.7% slower. Chunks wait on order with one provider while another is idle |
| A receiver that turns others away while one provider is far ahead | 12% slower. Only admitting that provider beyond the limit gained nothing |
| Shore sends in order, so that needs take 30 bytes and not 150 | Talk fell from 3.5% to 2.8%, but the island took 301 s for 295 |
| Relays send the oldest chunk first | The crowd gained 5%, and the convoys and the bay lost as much |
| No count of who needs each chunk, which the model in slots said was useless | 305 s for 297 on the island. Scarce chunks are what give boats at the edge something to send |
| Chunks of 16 symbols, not 24 | No change at 2 Mbps, since talk grows |
| Quicker prompts from boats with few feeds; fewer repeats of an offer; timeouts that follow the round trip; shares by the square of the lag | Each within the noise |

An evolution strategy over 40 settings, run three times for 350 to 620 trials, mostly wandered. Every gain above came from reading what one bottleneck's radio was doing.
