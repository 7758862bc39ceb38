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

**Where it does not hold:** the three in bold, all with 100 kbps left to the fleet. On `links` one broadcast to 260 neighbours is then 7% of the window, and
only sending it to a few at a time would cure that. The price of holding at `sense = 2` is time: `isles` takes 570 to 800 s, and took 450 while it leaked.

None of this runs without a cap.
