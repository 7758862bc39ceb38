# A late sickness of some boats

**The problem.** A release that ruined a seventh of the fleet, twenty minutes after each boat loaded it, was never recalled. Once a rollout was complete,
`is_a_late_minority` vetoed the lots at any odds. It had been added for one story, and 0.2.0 had made this recall.

The first two columns are the misses in 16 plays of the named stories "Drop of 0.2 on a seventh of the boats", among 900 boats. The rest are the good releases
recalled and the sick ones missed in [the random stories](440-stories-that-draw-more.md) of seed 1.

| Option | By age | At dusk | 12 boats | 30 boats | 100 boats |
|---|--:|--:|--:|--:|--:|
| 0.3.0 | 16 | 16 | 12, 54 | 9, 35 | 10, 20 |
| Delete the veto | 7 | not run | 12, 54 | 9, 35 | 10, 20 |
| Keep it, and recall for falls at the same age in two stages | 0 | not run | 12, 53 | 9, 34 | 10, 19 |
| Recall for falls on a twentieth that have a steady mate, above 30 boats | not run | not run | 12, 54 | 9, 35 | 18, 16 |
| Recall for scattered falls on a twentieth, at any size | not run | not run | 14, 50 | 14, 29 | 13, 16 |
| The same, above 30 boats (and with no veto, for the first two columns) | 0 | 0 | 12, 54 | 9, 35 | 13, 16 |
| **The same, on at least 16 boats** | 0 | 0 | not run | not run | 10, 19 |

**The veto is deleted.** Alone, that changed no count of the random stories, so it protected nothing there. Our guess that deleting it would be enough was wrong. Six drawn
boats in seven stay well and speak for the release, the bar has risen with time, and the controls soon fall too. The lots found only 9 of 16.

**The rule by age** finds those, after a median of 1,140 s from the first harm. It cannot see a sickness that comes by the clock, or a rollout of one stage.

**Scattered falls** cover all three, after 950 s by age and 310 s at dusk, so we kept that rule alone. Weather strikes neighbours together. If the mates of the fallen boats are
down hardly more often than any boat, and those that are spared are steady, the cause is not weather. Asking only for one steady mate failed: the edge of a storm gives
that, and it cost eight false recalls for four misses. The edge can also scatter a handful of falls, so the rule takes 16 boats. That floor was chosen on these stories.

**That was wrong too.** [The independent check](checks.md#half-an-hour-against-each-change) played storms in the simulator, and the rule recalled good releases that 0.3.0 keeps. A mate is the next boat on the tour as it was at the rollout. Boats
move, and where one radio covers the fleet the tour says little of who is near. The random stories could not show it, since their boats stay on their tour. So the scattered falls must now also have come at one age: the fallen boats of
the earlier stages fell at least 90 s sooner, and their ages differ from the others' by under half of that lead.

| Runs that end wrongly | 0.3.0 | Scattered alone | **Scattered, and at one age** |
|---|--:|--:|--:|
| 20 of 64 boats sail from port into a storm, after the holdback; during it | 0 of 4; 0 of 4 | 4; 2 | 0; 0 |
| The same boats sail before the rollout | 1 of 4 | 2 | 1 |
| A storm over the east side of the port | 0 of 4 | 3 | 0 |
| A storm over a quarter of 80 boats at sea | 0 of 8 | 1 of 8 | 0 of 4 |
| A third of 140 boats sicken after 870 s | | 0 of 10 | 0 of 10 |
| A seventh of 900 sicken at dusk | 16 of 16 | 0 of 16 | Missed again, and only alerted |

We gave up the sickness at dusk, because a false recall sends the whole fleet back in ordinary weather. Neighbours by their reported positions might win it back. On [the fresh seed](440-stories-that-draw-more.md#fresh-seeds), this and two small mends moved the wrong verdicts among 100 boats from 43 back to 0.3.0's 47, and no other count by more than one.

**Cost.** No lot chose the sides. Over a twentieth of the fleet, and at least 16 boats, can now recall a release at any time if they are captured and scattered, where they had to lie at their
switch before. So can another cause that strikes as many scattered boats and spares the holdback.

**What is left.** A late sickness of one island gives the same reports as a storm over it. Only the lots and the holdback can tell them apart, and an island has few of either.
