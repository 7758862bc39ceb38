# I6: a sick release was promoted in the moment that a storm cleared

**How it showed.** In rollouts through weather that was drawn at random. Baselines are taken in poor weather, it worsens, and then it clears altogether. A drop of 0.05 then reached all of 30 boats 994 times in 1,000, with no alert.

**Cause.** It was one more form of [B1](B1-low-baseline.md). Above such baselines, only the comparison of scores can show the sickness. But the canaries had long covered their soak, so the stage was healthy with their first good reports.
The scores that those were compared with were still the storm's.

**Fix.** No stage is promoted for two minutes after a storm, or after most of its boats scored too little to have soaked. A recall already waited as long.

**Tests.** `a_sick_release_is_not_promoted_in_the_moment_that_a_storm_clears`, `a_storm_that_deepens_and_then_clears_lets_no_sick_release_through`, and two rows of the table.

**Cost.** Those two minutes, or the soak if that is shorter. Where the boats also lose power every ten minutes, more good rollouts are held with an alert, by this wait and [I7](I7-promoted-as-a-storm-begins.md)'s: 166 in 1,000 for 124 among 12 boats, 12 for 6 among 30, and 414 for 348 among 100.

**An independent check** broke it in two ways. One was a restart of shore: [I9](I9-promoted-after-a-restart-with-nothing-to-compare.md).

## The other boats go unheard

**How it showed.** That was the other way. The wait went by the clock, so with no word from the other boats the canaries were still compared with the storm's scores.

**Fix.** If the weather may have changed, a promotion needs fresh scores from some of the other boats, and is compared with those too (`other_boats.rs`). The signs are a storm, scores below the others', and canaries that score a drop above their baselines.
Shore asks up to 12. Their silence holds the stage, and alerts after 15 minutes.

**Tests.** `nor_while_the_other_boats_go_unheard_as_a_storm_clears`, `their_silence_after_a_storm_holds_the_stage_and_alerts_until_they_are_heard`, `as_a_long_storm_clears_shore_asks_the_other_boats_and_goes_by_their_answers`. `in_steady_weather_boats_that_are_away_hold_nothing_up` shows the other side.

**How it was measured.** The table's boats report every score, so this changed none of its rows of 12 boats. So its player was given, for the occasion, [random weather](B-passing-weather.md#an-independent-check) and other boats that report only news, every ten minutes, or when asked.
Then those were also cut off, once, for 2 to 14 minutes. Each figure is of 6,000 rollouts among 12 and 30 boats, before and after this fix and the last of I7.

| The other boats | Drops of 0.05 that reached all | Good releases recalled | Held, with an alert | Mean time to the first promotion |
|---|--:|--:|--:|--:|
| report only news | 11, 0 | 3, 4 | 1,166, 1,175 | 527 s, 533 s |
| are cut off too | 52, 10 | 142, 170 | 1,057, 1,077 | 524 s, 555 s |

**Cost.** Those times. A release that is a drop *better* than the last waits for the other boats too, and needs `promote` if they are away.
A stage that waits is exposed for longer to a known risk: a storm that only the canaries can tell of recalls a good release after four minutes. That is the likely cause of the last row's recalls, which were not traced one by one.

What is left is [I10](I10-weather-that-nobody-tells-of.md).

**An independent check** of this wait could not break it, with shore alone among 200 boats. A sick release was held when the scores rose sharply just as the other boats went unheard, at four levels of weather.
One or two liars outside the stage held a good one for no more than three minutes after a storm. With too few answers a running rollout alerted. A paused one waited an hour with no alert, as any late soak does where the operator signs the stages.
