# E16: a whole model stalled under a cap, on idle air (open in part)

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

**Cost.** During a search under a cap, adverts take about 1.5% of a neighbourhood's air in the rests, and 2.2% was seen at a sense of 2. The beacons are shorter for it. A next hop that is barely heard is now left only when it breaks its promise. No format changed.

## On the slowest channel

**Seen.** With those fixes, a model of 100 kB did not cross four hops of 16 boats in five hours, on four seeds of six. That is at 100 kbps under a cap of 0.2, where a round takes eleven minutes.

**Causes.**

- Hellos are so rare there that an asker is often no neighbour, so its advert still lapsed.
- In one round, honest clocks drift apart by more than 15 ms. That counted as a leap, after which a boat [sits out four rounds](E13-more-runs-over-the-cap.md). Shore leapt in round after round, and kept back five symbols for five hours.

**Fix.** An advert stands for as long as nine take in that crowd, up to ten minutes. A leap of under one part in 5,000 of a round costs no round. That changes nothing where a round takes under 75 s.

| Rules | Settled after, on six seeds |
|---|---|
| The first two | 3,981 s, 15,379 s, and four not in five hours |
| With longer adverts, and [E21](E21-canaries-on-the-slowest-channel.md)'s fix | 5,792 to 15,347 s, and one after 49,026 s |
| With the drift allowed for too | 1,997 to 5,792 s, and one after 15,347 s |

**Tests.** `so_an_advert_is_believed_for_longer` and `a_boat_does_not_sit_out_rounds_for_the_drift_of_one`.

**Cost.** On such a radio a boat may send while its rests are up to 130 ms from a neighbour's, which is about one frame. The busiest share on those six seeds did not move.

## Still open

That model still takes from half an hour to over four, though its symbols need a minute a hop. A hop takes a round at least. The slowest seed was not traced. `and_a_small_model_soon_crosses_such_a_fleet` is expected to fail.
Shorter rounds on such a radio were not tried.

The rest is [E7](E7-late-fleets.md). Story 95001113 needs several whole models, and settles after 1,550 to 2,730 s, where 1,800 are allowed. It is late on seven seeds of ten, with symbols flowing throughout.
Seed 4 is now in time, at 1,722 s, so its case has left `verify/known-bugs`.

**An independent check** played 48 fetches of a whole model with restarts, wipes, a liar or a deaf relay, and 120 drawn fleets on a capped channel. None of the 120 broke the cap or took twice as long and a minute more, and the 48 were no slower on the whole.
One ask now holds a proxy's fetch for 600 s where it was 110, or for as long as another boat keeps that search alive. Any later advert of the asker's ends that.

**An independent check** of the first two rules played whole models beside made-up names, over links with up to 79% loss one way, and in crowds under a cap of 0.2. No cap was broken, and no story that used to settle stalled.
Beside three liars on capped links, the median of 48 seeds was 742 s, for 863, and the worst 5,624 s, for 3,442. A model of 1 MB did not cross eight hops at 100 kbps in four hours, before or after. Each of those rules' tests fails without it.
