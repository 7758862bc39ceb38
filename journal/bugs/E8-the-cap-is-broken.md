# E8: the cap was broken in a few of the swarm's stories

**Seen.** Among hundreds of boats on links, one station's air was 63% full under a cap of 30%. Among 390 on a channel it was 32% under 20%.

**Causes,** found by listing the frames of the worst ten seconds.

| Stories | What filled the air | Fix, under a cap only |
|---|---|---|
| 27020415, 27023441, 28000728 | On links a broadcast is a frame for each neighbour. Each boat pushed a new rollback to 300 of them, five to fifteen times in three seconds, and nothing limited that. | Every broadcast but a hello is paced. The first frame of a new rollback is spared, and later ones while they take a quarter of the cap. |
| 27010800 | Broadcasts of several classes, each within its share. A preamble of 386 µs made each small frame twice as long as it was reckoned. | On links, all talk together runs at most 1.5 s ahead of the cap's pace. Each frame is reckoned with the longest preamble. |
| 51000127 | 390 boats came back, and asked for several records within 100 ms. The wants collided, so none was overheard. And one that was overheard made a boat ask sooner. | Every wait for a want has time for the whole crowd to ask, and a boat's wants are spaced as its inventories are. |

[Y2](Y2-a-crowd-on-a-slow-channel-breaks-the-cap.md)'s crowd that was counted too small added to all of them. The five stories now reach 24% under 30, 31% under 50, 11% under 20, 22% under 30 and 18% under 20.

Story 27021900, of four boats on a channel, could not be traced: it kept the cap under 37 sets of dice before these fixes, and after them. It has wipes and a sense of 2, like [E3's open case](E3-two-schedules.md). CI plays it.

**Tests.** `a_cap_holds_in_a_crowd`. Before the fix its three stories for these causes reached 100%, 30% and 33%, under a cap of 20%.

**Cost.** With the crowd counted in full, offers on links came three times as seldom, and 200 kB took 1,390 s to reach 225 boats at 500 kbps under 0.2, for 767 s. So an offer that is taken
now needs no rest after it, and prompts go as often as the cap has room for. That takes 781 to 888 s. Thirteen boats on links take 38 s for 500 kB under 0.3, for 33 s.
A boat that is alone in lacking records, in a crowd of 300 under the least cap, asks for one in about 15 s. To remember a neighbour's needs for longer was tried: stale ones drew the offers, and it took up to twice as long.

**Still open.** The first frame of a rollback goes to every neighbour at once. For 120 neighbours at 100 kbps that alone is 17% of ten seconds, and a radio reached 21 to 24% under 0.2, where it was full.
`even_on_links_so_slow_that_one_frame_for_each_neighbour_is_too_much` is expected to fail. No pace keeps both promises there: within the cap, the last neighbour would wait 27 s for each try,
and made-up names could make it so on any radio. The rollback comes first.

So it is when a boat [returns to a crowd](E18-a-boat-that-returns-to-a-crowd.md), and learns of many rollbacks in a few seconds. It cannot tell an old one from a new one, and has yet to hear most of the neighbours that may lack it.
Among 326 boats at 2 Mbps each takes 2.2% of ten seconds. `E8-a_return_after_eight_rollbacks` in `verify/known-bugs` reaches 25.7% under 0.2.

**An independent check** played 27020415, 27023441 and 27021900 once more. They kept the cap.
