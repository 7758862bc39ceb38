# E7: fleets that settle late or never

Nine stories of the swarm's. They have several causes, and all but one are mended.

**A standoff** (27011235, which had not settled after four hours). Shore withdrew its claim under the duty cycle, because a boat two hops off would jam it. That boat
withdrew because shore was its interferer. Both claimed again, and so on in every election. The duty cycle now waits only six rounds in which the boat neither sends nor hears a symbol.
The story never settled on two seeds of four, and now takes 475 to 1,018 s. It is `found/27011235`.

**A slow disk let pass the turns that it was ready for** (27020034). After three empty turns a boat took one in eight, by lot. The symbols that it had read by then
were for slots that it let pass. The next mend has replaced that lot. The story takes 407 s, for 3,293, and is `found/27020034`.

**Cost.** A link may carry a little more where a relay has waited six silent rounds.

**A disk that takes longer to read a block than a round lasts** (27010612, 27020747, and less so 27011482, 27020441 and 51000172). A symbol's number follows the schedule's clock, so a batch is of use for only a few seconds.
Each batch read its block again, and was stale when it was ready. Meanwhile the listener seemed to waste what it was sent, so the boat turned to another block, and was late with that.
The store now keeps the last two chunks that it read to send, and a boat whose turn mostly waited keeps to that chunk and claims nothing until it is read (`tdma/slow_disk.rs`).
The test is `beside_a_disk_that_takes_rounds_to_read_a_block`: 5 MB takes 190 s at 300 kB/s and 520 s at 100 kB/s, where it took 50 minutes or never came.
It costs two chunks of memory, about 2 MB, and a chunk that rots on the disk just after it was sent is found by the next build or scrub.

**Answers that always collided** (27021096). Under a cap a sender waits for a listener's word. In a line its two listeners cannot hear each other, and both answered at the moment that they were asked.
So nine turns in ten were given up, unless loss silenced one of the two. Each now waits for a random part of a slot. The test is `under_a_cap_in_a_line`: 4 MB over four hops takes 96 s, for 1,500.
A slow start may pause one slot longer.

| Story | Settled before, on three dice | Now |
|---|---|---|
| 27010612 | not in 30 minutes on two; 3,290 s on one of those | 556 to 565 s |
| 27020747 | not in 30 minutes; 3,085 s on one | 807 to 1,057 s |
| 27021096 | not in 57 minutes; 6,736 s on one | 946 to 1,136 s |
| 27011482, 27020441, 51000172 | in time | 104 to 450 s |

## Routes in a circle

**Seen.** In 27020133, boats asked each other for a model for 330 s, while a neighbour of theirs had a way to it of one hop.

**Cause.** On a slow, busy line an honest next hop often brings no block in its 40 s. It was then avoided for 15 minutes, whatever it brought later. Any other route was preferred, and on a line those all lead back.
Their counts had to rise past 32 before the boats forgave it.

**Fix.** Three rules, in `search/route.rs`. Each has a test in `a_search_for_a_model_is_bounded` that fails without the fix.

- A next hop has three minutes while symbols are on the air. A liar could already have that, by saying that it is building the model.
- It is forgiven when a block comes.
- A route of 18 hops may be the boat's own doubt come round again. It counts as a broken promise, and as more when it grows.

On 24 fresh dice the story was late on 2, and had been on 12. No pause was over 90 s, and there had been six. With only the first two rules, or only the last, about a fifth of some 30 dice were still late.

**Cost.** Where the only honest way is 18 hops or more, a liar must break two promises or more before it is left. On 60 dice of `a_false_way_to_a_model_is_passed_by`, with `route = 2`, every time is as it was. One of them was 1,830 s, which is [since mended](D9-a-false-route.md).

**Tried first.** The last rule began at 16 hops. A neighbour of the same liar says 16 too, so that test took 1,997 s for 783.

## Still open

**Several whole models along a slow line** (27011191, `found/1003102`, and 27020133 on one die in twelve). These are 15 hops at 1 Mbps, with 30 or 40% loss, a sense of 2, and only one or two deltas kept. 27011191 takes 3,300 to 3,900 s
of the 1,800 allowed. A model and two deltas, 10 MB, cross the line in about 1,600 s. Only then can the newest version be recalled, which sends boats back to older ones, and 10 to 15 MB more must cross.
That is not impossible. At 700 kbps after loss, with three hops that take turns, 25 MB needs 860 s, and the yardstick takes 1,240 to 1,550 s. So the swarm still draws its like. But the transfer takes 742 s for even one delta of 5 MB there, which is [E12](E12-the-15-minutes.md)'s gap.
The longest pause is 139 s. The story is in `verify/known-bugs`.

Two fresh stories were late in the same way, and symbols flowed throughout in both. 82002746 is 23 boats on a 1 Mbps channel, which late recalls send back for several whole models: 1,886 s, and 1,626 to 1,712 s on three other seeds. A fourth had not settled in time.
81001022 is 23 boats on links of 1 Mbps under a cap of 0.4, with five deltas of 13.5 MB in all: 2,000 to 2,200 s. About 450 s of that went on a model that was a little shorter than the two deltas which lead to it, and those were then fetched as well. It is in `verify/known-bugs` too.

**An independent check** played the first two mended stories on five fresh seeds each. All settled: 27011235 in 624 to 1,039 s, and 27020034 in 334 to 673 s.

**A second independent check** played 27010612 and 27020747 on five dice, and 27021096, 27011482 and 27020441 on one. All settled in time. The first is now `found/27010612`.

**In the last 5,000 stories,** two more were late in this way, with no pause of a minute. Both have 40% loss, a cap of 0.2, and nine or more large deltas. 93000514 took 1,847 s, and 93003368, which is twelve boats in a line, 6,379 s.

**Two mended stories are still late on some dice.** 27020133 was late on 2 of 24, and [E14](E14-a-stall-under-a-cap.md)'s 92000369 on 2 of 5. Each now holds on its own seed, which is partly luck, and neither is in `verify/known-bugs` any more.

**In 5,000 stories from 95000000,** on `fa4ac07`, four more were late in this way, as they are on `175651d`. All are under a cap, with four or more deltas of over 1 MB. Only their pauses were measured.
Three have a liar for some or all of the time, whose part in the delay ([D5](D5-one-liar-stops-a-release.md)) was not told apart.

| Story | Radio | Liar | Settled after | Allowed | Longest time with no chunk |
|---|---|---|--:|--:|--:|
| 95000244 | Links, 1 Mbps, 30% loss, cap 0.4 | `forge` | 1,926 s | 1,800 s | 19 s |
| 95000304 | Channel, 1 Mbps, 40% loss, cap 0.4 | `usurp` | 5,090 s | 2,700 s | 79 s |
| 95002859 | Channel, 2 Mbps, 20% loss, cap 0.2 | `flatter` | 3,199 s | 1,800 s | 96 s |
| 95003022 | Channel, 1 Mbps, 20% loss, cap 0.5 | None | 2,613 s | 1,800 s | 38 s |

A fifth, 95001113, also stood still for minutes. That was [E16](E16-a-model-stalls-on-idle-air.md), which is mended. It is still late in this way on seven seeds of ten.

Later runs of the swarm found eight more, which are in [the results](../results-to-0.1.0.md#the-checks): 96000273, 96003166, 96004001, 97000079, 97000368, 97000478, 97000655 and 97001998. They were compared with the older program, and not traced.

## The kept story 311347 passed by luck

With the reports of 0.2.0 the kept story 311347 no longer settled within its 45 minutes. Shore is wiped, so two versions are lost for good, and a captured boat claims to have every model.
Boats then take a long time to turn to the one version that their honest neighbours do have. No boat runs a wrong model.

The new reports are not the cause. We played the story on seeds 1 to 32:

| Program | Late or never, of 32 |
|---|--:|
| 0.1.0 | 8 |
| 0.2.0 | 6 |
| Once every model has been asked for in vain, ask for all of them at once | 6 |
| In that case ask only for the oldest | 6 |
| Never forgive broken promises when a route's count runs in a circle | 6, with the same times as 0.2.0 |

So the order in which models are asked for is not the cause either, and we did not find what is. None of the three changes was kept.
The story is now listed in `EXPECTED_TO_FAIL`, which excuses its lateness and nothing else. That is weaker than the test was, and the fault stays open.

Since [fleets turn wary](../124-a-fleet-that-turns-wary.md), the story is late on none of those 32 seeds, and on 1 of 48 fresh ones, where the program before was late on 13. Other changes came at the same time, and we did not tell them apart.
The story is no longer excused.
