# The fleet as a pipe

**The problem.** Once a fifth of a release has arrived, shore's forecast should be right to within a fifth of the whole time. After
[61](61-pipelines-and-forecasts.md) it missed in 6 runs of 40, by up to −38%. Part of the cause was the transfer: on links, a few boats gained at half the rate of the rest.

"A fifth has arrived" still means that the boats truly hold a fifth of the delta between them. We recorded every boat's progress beside shore's reports, and tried rules on the records.

## The slow boats on links

A trace showed a relay giving only half of its chunks to the one boat that depended on it, even when it compared all its neighbours. A boat is offered a chunk
at most every 100 ms, a third of the exchanges are lost, and the crowd took each place that stood free meanwhile. A lone boat beside a large crowd was also seldom among the four drawn.

Now a boat that is *far behind* the one drawn comes first, and while it is served, the boats far ahead get one offer a second between them. Boats further from shore
are never made to wait, or a boat that asks for ever could cut them off. One `greedy` boat among 70 made the last take 82 s, against 80 to 81 without these rules.

| Option, with 150 boats and 18 MB | Outposts | Anchorage | Patrols | |
|---|---|---|---|---|
| Before | 207 | 210 | 130 | |
| Weigh every upload by its boat's lag, and keep to the same boats | 172 | 177 | | The quickest here, but a ring around an island took 140 for 131. |
| Two classes, behind by 12 chunks or not | 190 | | 137 | The crowds were slower too. |
| Prefer chunks not yet given to anyone, alone | 200 | 214 | | With the rest it gained 0 to 3%. Dropped. |
| Offer little to those ahead | 188 | 192 | | Kept. |
| And seek out a boat that is far behind | 188 | | 130 | Kept. A lone boat beside a harbour took 137 for 175. |
| And take only three downloads meanwhile | 187 | 190 | 132 | Dropped, as were receipts in bundles, and a slower pace while a boat's own download stalls. |

**A bug of our own:** lag is counted when a boat speaks, since a quiet boat's needs go stale. So one that spoke before anybody held a chunk seemed to be ahead, and in a marina of 1,000
one boat began 70 s late: 119 s for 93. A boat that had not begun now has no lag at all, and that run takes 95 s.

**Still slow:** a lone link out of a crowd. Its receipts can pass only when the boat in the crowd is receiving nothing and the other is sending nothing, so a round trip takes about
300 ms. And a relay that feeds two branches can give each only half. [The results](results-to-0.1.0.md#drawn-fleets-on-links) have the gain, which is modest.

## The forecast

A boat that is *h* hops out holds *x* chunks after about *start* + *hop* × *h* + *x* periods. So one report gives its period and its end, and shore keeps no earlier readings. That replaced the first and
last readings, the two phases on links, and the gradual change from the expected time. Shore is 46 lines shorter, and the transfer 19 longer. There are still five fitted constants for each radio.

| Option, on 94 recorded runs on a channel | Outside 20% |
|---|---|
| The rules that each run was recorded with | 16 |
| The fleet's period for every boat | 5 |
| Each boat's own, drawn towards what was expected | 2. But it does badly if the radio is not what it claims to be |
| Each boat's own, drawn towards the fleet's, and that towards what was expected | 2. Chosen |

**The first check on fresh seeds found two faults,** with 8 misses in 86 runs. On a channel, shore's neighbours run ahead, and at a fifth they may be all that it has heard:
−37% for a crowd, and −35% even for a second release. Boats in the first two hops now count for less. That leans harder on the expected time: if that is made 30% too short, 60 of 187
records miss, where 39 did. On links we had dropped the catching up, in the belief that the transfer no longer needed it, and got +34%. Half of it is back.

These runs in `sim` are on other seeds, which nothing was fitted to. Each row has all ten kinds of fleet, unless it says otherwise.

| Boats | Radio | Delta | Runs | Outside 20% | Errors |
|---|---|---|---|---|---|
| 150 | channel | 45 MB | 10 | 0 | −5 to +8% |
| 150 | channel | 9 MB | 10 | 0 | −15 to +16% |
| 250 | channel | 9 MB | 10 | 1 | **−20.3** to +14% |
| 150 | links | 45 MB | 10 | 0 | −4 to +11% |
| 150 | links | 9 MB | 10 | 0 | −18 to +14% |
| 150, a second release | channel | 9 MB after 6 | 10 | 0 | −14 to +10% |
| 150, a second release | links | 9 MB after 6 | 10 | 0 | −14 to +12% |
| 1,000: the archipelago | channel | 45 MB | 1 | 0 | +3 to +6% |
| 1,000: a marina, outposts | channel | 9 MB | 2 | 0 | −13 to +4% |
| 1,000: the archipelago | links | 45 MB | 1 | 0 | −1 to +12% |
| 1,000: a marina | links | 9 MB | 1 | 1 | **−32** to +9% |

In that marina, a few boats among 550 got their first chunk up to 68 s late, probably because [a crowd's calls are rare](57-what-a-run-costs.md#two-stalls-on-links). It took 120 s, and 135 s with the old transfer.
The runs on a channel are from before [69](69-spells-and-guests.md) and the election's changes for fades and wide sense.

With 40 real daemons in convoys, `status` was off by −13 to 0% on links (20 MB, 195 s), and by −19 to +9% on a channel (9 MB, 210 s). There the fifth was reckoned from the median boat's time.

**It is no guarantee.** Among the records that the rules were fitted to, 11 of 187 on a channel still miss, and 3 of 93 on links, all three with 9 MB. Five of the 11 are among 17 on air that is
much better or worse than usual. One nearly deaf boat, which needs over twice the time of the rest, made nearly these rules 60% too early at a fifth. Shore cannot foresee a boat that has not yet been heard.
