# E16: a whole model stalled under a cap, on idle air

**Seen.** In the swarm's story 95001113: 14 boats on a channel of 1 Mbps, with 40% loss and a cap of 0.4. No boat lies. On seed 4 one boat lacked a model of five blocks, three hops from shore, and had not got it after 79 minutes.
No station sent a symbol for up to 392 s, and nine boats fetched some of the model, one after another.

A plainer story was worse. In a line of 15 under a cap of 0.2, with the same loss, a model of 2 MB had not come after five hours on four seeds of four.

**Cause.** It was first put down to broken promises, but a trace of the routes shows none. The routes lapsed.

- During a schedule, a route advert waited for the boat's first beacon of a round. Under that cap a round takes 20 to 28 s, and under a lower one far longer. Every boat's beacon then went in the same slot, and many were not heard.
- An advert was believed for 110 s, whatever the radio. So a proxy often forgot its asker, or an asker its next hop, before a block had crossed. The next proxy began again at the first block.

**Fix.**

- Under a cap, route adverts go in the rests, at their own pace and within their share.
- An advert stands until its sender says otherwise or is no longer a neighbour, and for 110 s at least. In a crowd even the share puts adverts minutes apart.

| Story | Before | The first rule alone | Both |
|---|---|---|---|
| 95001113, the longest time with no symbol, ten seeds | 392 s | | 35 s |
| The line of 15 | Not in five hours | 2,000 to 3,200 s, five seeds | 3,200 s at most, twelve seeds |
| Three hops of 30 boats at 250 kbps under 0.2, five seeds | | Not in five hours | 5,700 to 15,900 s |

With the second rule alone, a model of 5 MB did not cross the line in eight hours on three seeds of five.

**Tests.** `under_a_cap_when_a_whole_model_must_cross_many_lossy_hops` and `an_advert_stands_for_as_long_as_its_sender_is_heard`.

**Cost.** During a search under a cap, adverts take up to 1.5% of the air in the rests, and the beacons are shorter by as many bytes as an advert has. A next hop that is barely heard is now left only when it breaks its promise. No format changed.

**What is left** is [E7](E7-late-fleets.md). Story 95001113 needs several whole models, and settles after 1,550 to 2,730 s, where 1,800 are allowed. It is late on seven seeds of ten, with symbols flowing throughout.
Seed 4 is now in time, at 1,722 s, so its case has left `verify/known-bugs`.
