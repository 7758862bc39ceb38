# E13: more runs that break the cap (open)

**Seen.** In the last runs of the swarm, and under other dice of the `sim` suite.

| Story | Cap | Reached | What was going on |
|---|--:|--:|---|
| 92001067 | 40% | 49.3% | Ten boats on a channel of 1 Mbps, with physical propagation and a sense of 1.5. All lost power amid several releases. Most symbols went just after they had joined shore's schedule again |
| `a_cap_holds_when_the_whole_fleet_starts_again_amid_a_release`, shift 2 | 30% | 31.6% | The same kind of restart, at a sense of 2 |
| 92000185 | 80% | 80.2% | Four boats and two liars, at a sense of 2 |
| 93003852 | 20% | 20.2% | Two crowds of 122 on links, joined by one relay, and three small releases |
| `a_cap_holds_even_in_the_round_in_which_two_schedules_meet`, shift 2 | 50% | over it | One seed of 20. It is [E3](E3-two-schedules.md), at a sense of 1 |
| `a_cap_holds_through_a_long_release_with_poor_clocks_and_wide_sense`, shift 3 | 20% | 20.5% | As in [L7](L7-a-little-over-at-a-wide-sense.md) |

**Cause.** Not traced to the frames, and no fix was tried. The first is older than [the start notices](V9-restarts-that-shore-does-not-hear-of.md): under 60 other dice it was over the cap 6 times before them, by up to 46.6%.
With them it is at least 8 times, by up to 52.5%, so they may add to it.

**Tests.** `E13-92001067.toml` and `E13-93003852.toml`, in `verify/known-bugs`.
