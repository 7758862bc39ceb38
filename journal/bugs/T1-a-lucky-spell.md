# T1: a lucky spell holds up a good release (open)

**How it shows.** Every boat scores 0.1 higher for 40 s of the first soak, and then as before. The rollout stops at its second stage with "scores have fallen on every version", alerts after 15 minutes, and stays there: 1,000 times in 1,000
among 100 boats. With two stages it reaches every boat, and the alert never ends. Nothing is recalled.

**Cause.** It came with the fix of [B1](B1-low-baseline.md). Three or four high scores raise the baseline of a boat that has not switched, and nothing lowers it again, so its usual score is a fall for good.

**Why it is open.** To a boat, the spell's end looks just like a storm that returns. If the other boats' baselines came down again while those of boats that switched in the spell did not, a good release would be recalled. A rise that took
longer would make it rarer, but would let more of B1 back. B1 was worse, so its fix stays.

**What to do.** If `status` shows both groups at their usual scores, `promote`. The next version takes new baselines.

**Test.** `a_lucky_spell_holds_up_no_good_release`, expected to fail.
