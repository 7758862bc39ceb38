# T1: a lucky spell holds up a good release (narrowed)

**How it shows.** Every boat scores 0.1 higher for 40 s of the first soak, and then as before. The rollout stops at its second stage with "scores have fallen on every version", alerts after 15 minutes, and stays there: 1,000 times in 1,000
among 100 boats. With two stages it reaches every boat, and the alert never ends. Nothing is recalled.

**Cause.** It came with the fix of [B1](B1-low-baseline.md). Three or four high scores raise the baseline of a boat that has not switched, and nothing lowers it again, so its usual score is a fall for good.

**Fix.** A rise stands only once it has lasted five minutes. If the scores come down sooner, the boat is unhealthy for ten minutes, and then gives the rise up. Boats that have switched do so at the same moment as the others, so neither seems to fall alone.
[The design](B-passing-weather.md) has what was tried, and the costs.

**Tests.** `a_lucky_spell_holds_up_no_good_release`, `a_lucky_spell_recalls_no_better_release_and_hides_no_worse_one`, `a_rise_that_does_not_last_is_given_up_on_any_version`.

**Still open.** A spell of over five minutes still holds the rollout, with an alert. Its end looks just like a storm that comes, or returns. With ten minutes for five, the boats that shore adds to settle a doubt gave up true baselines,
and 37 sick releases in 1,000 were only held where 3 had been. If `status` shows both groups at their usual scores, `promote`. `a_long_lucky_spell_holds_up_no_good_release` is expected to fail.

**An independent check** found that the fix had caused [I1](I1-a-storm-that-is-over.md), and tried again to mend the rest. With two hours of memory, and 30 minutes for a rise to stand, the spell of ten minutes held no rollout of 1,000.
But where a storm at signing outlasted the switch of 12 boats, 131 sick releases were only held where 5 had been. That was not kept, since a good release that waits harms no boat.

Nor can any rule tell the two apart. Let a storm have blown for as long as the boats remember, clear for the length of the spell, and return; and let the version have a sickness that begins later and that the storm masks.
Shore gets the same reports, and a rule that promotes the one sends the other to every boat.
