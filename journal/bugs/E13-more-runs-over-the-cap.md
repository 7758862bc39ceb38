# E13: more runs that break the cap

**Seen.** In the last runs of the swarm, and under other dice of the `sim` suite.

| Story | Cap | Reached | What was going on |
|---|--:|--:|---|
| 92001067 | 40% | 49.3% | Ten boats on a channel of 1 Mbps, with physical propagation and a sense of 1.5. All lost power amid several releases. Most symbols went just after they had joined shore's schedule again |
| `a_cap_holds_when_the_whole_fleet_starts_again_amid_a_release`, shift 2 | 30% | 31.6% | The same kind of restart, at a sense of 2 |
| 92000185 | 80% | 80.2% | Four boats and two liars, at a sense of 2 |
| 93003852 | 20% | 20.2% | Two crowds of 122 on links, joined by one relay, and three small releases |
| `a_cap_holds_even_in_the_round_in_which_two_schedules_meet`, shift 2 | 50% | over it | One seed of 20. It is [E3](E3-two-schedules.md), at a sense of 1 |
| `a_cap_holds_through_a_long_release_with_poor_clocks_and_wide_sense`, shift 3 | 20% | 20.5% | As in [L7](L7-a-little-over-at-a-wide-sense.md) |

**Causes,** found by listing the frames of the worst ten seconds. The cap relied on every boat resting at the same time, and nothing stopped a sender that did not.

| Story | What filled the air | Fix, under a cap only |
|---|---|---|
| 92001067 | The boats were paused as they started, and then joined on beacons that were seconds old. They passed that clock on. A leap took three beacons and the end of a round, for each hop. Meanwhile the far boats sent in shore's rests. Start notices took no air to speak of. | A clock leaps as soon as three beacons agree. In the first four rounds after joining, one will do. |
| Two schedules that meet | The boat between them told its sender that it was late. Another listener said that it was on time, and it went on. The other schedule's sender threw the complaint away, as its slot was wrong. | The boat sends `Pause`, and every sender that hears it stops for 2 s. Its lot shortens with each symbol until some boat has asked. It counts symbols from two frames into a rest, where it took six or more. |
| 92000185, and the long release | Two senders deferred to each other, and ran on through the rests. | The same. |
| 93003852 | On links the relay was sent both crowds' talk, beside symbols at the cap's full pace. | A boat counts all that it is sent, and holds its receipts while that nears the cap, for 0.9 s at most. |

| Runs over the cap, and the worst | Before | After |
|---|---|---|
| 92001067, on other dice | 13 of 130, 51.1% | 0 of 200, 35.6% |
| 92001067, on 40 seeds | 8, 53.4% | 0, 32.9% |
| Two schedules that meet | 0 of 160, 49.9%; 1 of 340 more, 50.9% | 0 of those 160, 46.7% |
| 92000185, on 30 dice | 1, 80.2% | 0, 64.4% |
| The long release, shift 3 | 1 of 1, 20.5% | 0 of 6, 18.8% |
| 93003852 | 1 of 1, 20.2% | 0 of 3, 19.8% |

Of 405 fresh capped stories of under 60 boats, from seed 94230000, none broke its cap. Three were late, as they are without these fixes: 94231285, 94231656 and 94231838.

The restart under shift 2 could not be had again. That test passed on the last build before these fixes, and 150 more seeds of its story reached 26.3% at most. So it was not traced.

**Tests.** `a_cap_holds_when_boats_join_on_a_stale_beacon`, `a_sender_pauses_for_a_boat_that_hears_symbols_in_its_rests`, `found/92000185`, and on links `receipts_wait_while_a_capped_radio_is_sent_too_much_but_not_for_long`.

**Cost.** A new message, which an older program ignores. It replaces the complaint, so a fleet that is half upgraded is less well guarded where two schedules meet. With no liar the restarts take as long as before: 77 s for 77, and 301 for 296.
A liar can pause its neighbours' turns for a minute, and then for a tenth of the time. The attack search has no lie for that yet. On links its frames can hold up a boat's receipts.

**Tried first.** The quicker leap alone, with three beacons, left 10 of 100 over the cap. The far boats hear one relay, at 40% loss.

**An independent check** played 150 honest capped stories with pauses, kills and cuts. None was over the cap or slower. A false clock under 0.4 stopped no release. Of three such attacks, one now costs 4.4 times for 2.1, one 11.1 for 10.2, and one 2.8 for 4.4.

**A later check** played 270 fresh capped stories with pauses, kills and cuts, and none was over the cap. Nor were the 150 of them that it played before the fix. Under a cap of 0.4, one false clock now slows a fleet 4.4 times, for 2.1 before, and another 2.8 times, for 4.4 (medians of 12 fleets).
