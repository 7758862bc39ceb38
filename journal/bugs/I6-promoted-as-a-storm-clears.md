# I6: a sick release was promoted in the moment that a storm cleared

**How it showed.** In rollouts through weather that was drawn at random. Baselines are taken in poor weather, it worsens, and then it clears altogether. A drop of 0.05 then reached all of 30 boats 994 times in 1,000, with no alert.

**Cause.** It was one more form of [B1](B1-low-baseline.md). Above such baselines, only the comparison of scores can show the sickness. But the canaries had long covered their soak, so the stage was healthy with their first good reports.
The scores that those were compared with were still the storm's.

**Fix.** No stage is promoted for two minutes after a storm, or after most of its boats scored too little to have soaked. A recall already waited as long.

**Tests.** `a_sick_release_is_not_promoted_in_the_moment_that_a_storm_clears`, `a_storm_that_deepens_and_then_clears_lets_no_sick_release_through`, and two rows of the table.

**Cost.** Those two minutes, or the soak if that is shorter. Where the boats also lose power every ten minutes, more good rollouts are held with an alert, by this wait and [I7](I7-promoted-as-a-storm-begins.md)'s: 166 in 1,000 for 124 among 12 boats, 12 for 6 among 30, and 414 for 348 among 100.

**An independent check** broke it in two ways. One was a restart of shore: [I9](I9-promoted-after-a-restart-with-nothing-to-compare.md).

**Still open.** The other is that the wait goes by the clock, and not by fresh word. If the other boats go unheard for all of those two minutes, the canaries are still compared with the storm's scores.
`nor_while_the_other_boats_go_unheard_as_a_storm_clears` is expected to fail. No fix has been tried. One would ask some of the other boats before such a promotion, as before a recall.
