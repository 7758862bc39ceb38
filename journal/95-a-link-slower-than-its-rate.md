# A link that is far slower than `rate`

**The problem.** A link that was configured for 11 Mbps and had fallen back to 500 kbps did not deliver 1 MB in three times its airtime, and no log said why. A chunk's deadline came from the configured rate, and a provider
that missed it was taken for a liar that drips symbols, and refused for 20 s. It was the only provider, so the link stood idle.

A boat cannot tell a slow link from a slow liar, and need not. What matters is that a slow provider keeps no chunk from a faster one. So it is no longer refused: it *gives way*. The boat goes on advertising those chunks, and drops that provider when it takes
another's offer. A second change lets a download run on for 150 ms a symbol, whatever the configured rate, which is what 2 Mbps already allowed.

Seconds for 3 MB over one simulated link at 20% loss, one seed:

| True rate | Configured | Airtime | Before | Giving way | And running on |
|---|---|--:|--:|--:|--:|
| 2 Mbps | 2 Mbps | 16 | 18 | 18 | 18 |
| 250 kbps | 2 Mbps | 127 | 195 | 207 | 201 |
| 500 kbps | 11 Mbps | 64 | 309 | 98 | 97 |
| 1 Mbps | 54 Mbps | 32 | 236 | 41 | 37 |
| 250 kbps | 100 Mbps | 127 | 585 | 282 | 292 |

Giving way is nearly all of the gain. We guessed that restarted downloads caused the rest of the last row, and they do not. The likelier cause is that windows are sized by the configured rate, and overfill the radio's queue. That needs the
rate to be measured, which was left for later. The new test was first written with a limit of twice the airtime for every row, and allows the last row three times.

When downloads are late and the boat receives under an eighth of the configured rate for 5 s, it logs `slower_than_rate` with both figures, at most every ten minutes. Shore is not told.

Refusing a slow provider only while another has lately made an offer was considered, and dropped. A liar that holds every chunk draws no other offers.
