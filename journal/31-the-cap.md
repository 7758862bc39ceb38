# A cap on the air

**The problem.** The radio also steers the boat. A release holds 92% of the air on `channel`, and 98% on `links`.

The lab's radio now measures what another user would find: the share of any ten seconds in which a station's radio is busy,
at the worst station. Overlapping frames count once. All figures are from the simulator, one run each.

| Option | |
|---|---|
| A token bucket at each sender | Holds for one sender. A listener has several, and the beat would take the dropped slots for loss. |
| Listeners complain when it is too busy | They cannot see lost or colliding frames, and a complaint is one more thing to forge. |
| A duty cycle on a common clock | Would hold by construction and waste least. But pull has no common clock, and must work without one. |
| **Tell the protocol that the radio is slower** | Chosen. All pacing already goes by `airtime`. In a beat, hidden senders then use nearly the same part of each slot, and overlap. |

That alone was not enough. Two gaps were foreseen, and each of the others was found by a run that broke the cap:

| Radio | Broke it | Cause | Change |
|---|---|---|---|
| links | foreseen | several providers to one boat | one download at a time |
| channel | foreseen | pulls keep no common time | each leaves room for two more |
| links | 13% for 0.1 | the tail of one download under the next | strictly one |
| links | 29% for 0.25, among 200 neighbours | all of them make offers to the same boats | offers are spaced by the crowd's size; this also took 3 MB on cove from 207 s to 160 s |
| channel | 25% for 0.2, for minutes | about two senders' worth: hidden senders do not always overlap | the margin went from 1.5 by 1.8 to 2.4 |
| channel | 36% for 0.3, on the archipelago | pulls in range of each other no longer contend, so they add up | a puller rests for the symbols that it hears: 19% |

Our wrong guess was that the beat's slots would line senders up well enough for a margin of 1.5. The margin of 2.4 is the
price: a cap of 0.5 on a channel is 4.7 times slower, and usually uses a quarter of the air.
[docs/radio.md](../docs/radio.md#leaving-air-for-vessel-control) has the table.

That held on the scenarios' default radio, with nothing to spare, and leaked on others.

## Closing the leaks

We knew of two. A grid of fleets, rates and sensing distances found more, and a trace of the frames in each worst window said whose
they were. Shares are under a cap of 0.2.

| Leak | Whose frames | Change |
|---|---|---|
| 25% among 250 neighbours on `links`; 94% at 500 kbps | Trickle pushed a manifest and an inventory to every neighbour, every 200 ms | Only rollbacks are pushed. Inventories, adverts and repeated wants are spaced by the crowd's size, as offers were |
| 60% in that crowd on `channel`, at 500 kbps | Reports, and their retries | The same spacing, except for alarms |
| 26 to 46% at 250 kbps | A sounding's batch of 40 is two seconds there | Under a cap the first chunk is paced, and listeners time that pace |
| 27 to 29% at `sense = 2`, and 33 to 37% at 3 | Senders that sense each other take turns, so their frames add up | Volleys, below |

| For wide sensing | `isles`, at `sense` 2 and 3 | |
|---|---|---|
| A wider margin | not run | It would have to be 4.5, and every capped fleet would pay. |
| A duty cycle on the beat's clock | not built | A radio that defers would empty its queue into the rest, so it needs feedback too. And control would wait half a second at a time. |
| Listeners tell a sender whose symbol ends late in its slot, and it skips some | 22%, 22% | With penalties large enough it held here, and not on `sparse`. One frame is shorter than the jitter, and probably than the clocks' error over several hops. |
| **The same, with 50 ms of symbols fired at once** | **13%, 15%** | Hidden senders overlap for certain, and lateness is plain to see. |

We had expected the feedback to be the whole cure. The volleys alone took `sparse` from 15% to 9% at `sense = 1`.

Then two fleets stopped finishing. Far boats had waited three minutes for a first chunk, took the delta for lost, and began to fetch the
model itself. Those pulls keep no common time: 32% of the air, and 5,800 s for 1,500. That wait now grows with the cap.

On a fresh seed, 1 MB, the busiest radio's share:

| | `isles` | `sparse` | `edge` | `straits` | `anchorage` |
|---|---|---|---|---|---|
| `channel` | 9% | 9% | 9% | 9% | 11% |
| `sense = 2` | 13% | 13% | 15% | 11% | 13% |
| `sense = 3` | 15% | 17% | 19% | 13% | 13% |
| `sense = 2`, 20 Mbps | 11% | 11% | 15% | 9% | 10% |
| `sense = 2`, 500 kbps | 18% | **20.2%** | 17% | 14% | **21%** |
| `links` | 14% | 15% | 14% | 15% | 12% |
| 20 Mbps | 7% | 8% | 7% | 6% | 3% |
| 500 kbps | 18% | 17% | 17% | 18% | **34%** |

With 1,000 boats and 3 MB at `sense = 2`, the archipelago and open water both reached 15%. 9 MB on `links` in the anchorage reached 17%.
On 30 real daemons, `links` reached 14% for 0.2, and `channel` at `sense = 2` 18% for 0.4.

**Where it did not hold:** the three in bold, all with 100 kbps left to the fleet. On `links` one broadcast to 260 neighbours is then 7% of the window, and
only sending it to a few at a time would cure that. The price of holding at `sense = 2` is time: `isles` takes 570 to 800 s, and took 450 while it leaked.

None of this runs without a cap.

## Whole models under a cap

The outside check's `capped` work never passed on `channel`: 30 boats in ten columns, 4 Mbps, a cap of 0.3, and 900 s to move a model of 2.5 MB and
2.4 MB of deltas over ten hops.

**The floor.** The cap leaves a station 107 kB/s of symbols that arrive. A relay hears each byte, sends it and hears it passed on, so 5 MB take 140 s, and 200 with a second model for
the boats that refuse the first. A block is verified before it is passed on, which adds 10 s for each hop. That is about 300 s, so the limit is fair.

Twelve such stories in `sim` showed the same. A pull left room for the 2.4 of the margin *and* for two hidden senders, so a lone one used a seventh of the cap: 75 s for a block on each hop.
These are the five stories that needed a model, in seconds after the last event:

| | Slowest five | Busiest radio, for 30% | |
|---|---|---|---|
| Before | 1,216 to 1,578 | 21% | |
| Listeners say how many senders they hear, and those share one pace | 726 to 893 | 23% | 44% at `sense = 2` |
| And no beat, and a margin of 1.4 | 320 to 506 | 27% | Nothing in it would notice a wider sense |
| The margin kept, but 1.8 paces to share; volleys, and caution when one is drawn out | 488 to 603 | 32% | Beats and pulls add up |
| No beat for any small delta, and a sharper caution | 429 to 600 | 21% | A lone release then leaked at `sense = 2`: 25% for 20% |
| **No beat for a small delta while others are wanted too** (chosen) | **409 to 476** | **22%** | 27% at `sense = 2`; at 3, one of twelve reached 31% |

Beats for models were not tried: by my estimate they would only just have met the limit. At `sense` 2 and 3 the chosen form is slower than the old one, up to 2,250 s for 1,500, since caution is sharp.

A model of 700 kB on three fleets, under a cap of 0.2, before and after. One run each:

| | `isles` | `edge` | `anchorage` |
|---|---|---|---|
| `sense = 1` | 2,211 s, 10% → 721 s, 17% | 1,338 s, 12% → 600 s, 18% | 464 s, 13% → 196 s, 19.8% |
| `sense = 2` | 2,228 s, 16% → 1,551 s, 17% | 1,539 s, **26%** → 1,550 s, **23%** | 486 s, 13% → 218 s, 19.7% |
| `sense = 3` | 2,084 s, 19% → 1,171 s, **24%** | 1,365 s, **44%** → 1,651 s, **27%** | 468 s, 12% → 197 s, **21%** |

So with wide sensing pulls leaked before, unknown to us, and still do: less at the worst, and in more places. Two senders that do not sense each other can both be sensed by a third, and nothing tells them.

**What `sim` did not show.** On real daemons the first three forms crawled. The check's relay, on a busy machine, draws out one volley in 200, and each was taken for a sensed sender;
its replays then kept the caution alive. Discounting one long gap was not enough, nor was discounting a volley that ends in a rush. Letting caution wear off quickly brought the leaks back (38% for 30%). Now a station that is ever handed
symbols faster than the radio could bring them times nothing for a while. That relay takes no airtime, so **caution has been seen at work only in `sim`.** A radio half again as fast as its `rate` switches it off too.

**It is not enough.** Every run of the check's `capped` work on real daemons, on `channel`:

| Code | Seed | After 900 s |
|---|---|---|
| Before | 304 | **Failed:** nearly every boat was behind |
| With false caution | 304 | **Failed.** Four more runs of such forms, three of them to trace it, were stopped early |
| Without | 306 | Kept, after 285 s. The busiest radio was at 17% |
| Without | 304 | **Failed:** two boats were behind. 24% |
| Final | 304 | **Failed:** the same two. 21% |

The first model now reaches the last boat after about 620 s, and the deltas after 730 to 890. But a detector refuses a version one time in five, which the stories in `sim` left out. Such a boat
then needs another model from shore, across relays that put it off while deltas come, and one boat refuses that too. It holds every delta by then, and lacks only their base. The likely cure, not tried: under a cap, fetch the
*oldest* model that the deltas lead on from, and keep it until a version has loaded. One model would then serve every boat.

## At 500 kbps

The three leaks above had grown, since musters and shouts came later and nobody had measured again.

| Leak, under 0.2 | Whose frames | Change |
|---|---|---|
| 68% on `links`, in the anchorage | One frame of shouts, to 260 neighbours | Shouts, musters and inventories go to one neighbour at a time |
| 31% there on `channel` | Shouts, paced for a crowd of 64 at most; lists of neighbours | Under a cap the whole crowd is believed. A liar can then slow shouts down |
| 27% there | Pulls during a sounding, whose claim on the air lapsed between its batches | The claim lasts longer on a slower radio |
| 21 to 22% on `edge` and `sparse` | Symbols, with talk on top | A fifth more margin under 400 kbps |

On two fresh seeds, the five fleets on `links`, on `channel` and at `sense = 2` all held: 30 runs, the worst at 17.4%. **Not mended:** in one trial of another setting, the anchorage's boats sent 2,800 ballots in ten seconds, and
held 48% of the air. Nothing limits an election's ballots by the cap.
