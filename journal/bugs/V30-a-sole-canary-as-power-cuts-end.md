# V30: a sole canary had a good version recalled as power cuts ended (fixed)

**Seen.** In the lab, after [V9's second fix](V9-restarts-that-shore-does-not-hear-of.md). Twelve boats lay beyond a relay, and version 3 was staged by hand for one of them.
All lost power each 8 s for 20 minutes. Version 3 was recalled as that ended, on 2 of seeds 1 to 24.
A plainer story shows it nearly always. In a harbour, the canary keeps losing power for 20 minutes, and the other boats have none. Then it is back for all.

**Cause.** Where the operator signs the stages, restarts alone recall after 15 minutes, if half of the other boats are heard. That was too easily met.

- It was met the moment that they were heard again. Shore had yet to count their restarts, and the canary's count as going on for a while after the last.
- A report up to an hour old counted as hearing a boat.

**Fix.** Half of the other boats must have been heard lately, for four minutes. Shore must then hear of one more restart of a staged boat.

The plainer story, on seeds 1 to 4. The figures are the runs in which the good version was recalled.

| The canary lasts | Before | With only the wait | And reports heard lately | And one more restart |
|---|---|---|---|---|
| 15 s | 1 | 1 | 0 | 0 |
| 25, 40 or 60 s | 12 | 12 | 0 | 0 |
| 120 s | 4 | 4 | 4 | 0 |

In the first story version 3 is now recalled on none of the 24 seeds. Version 2 is still recalled on all.

**Tests**, in `silence_and_restarts_hide_no_sickness`. `a_sole_canary_is_not_blamed_for_power_cuts_as_the_other_boats_are_heard_again` failed before. `but_its_version_is_recalled_if_it_alone_goes_on_restarting` guards the other side.

**Cost.** Only in stages that the operator signs. A version that restarts its boats is recalled at least four minutes after the other boats are back. While over half of them are out of contact, shore only alerts.

**What is left.** A canary that alone keeps losing power, while the others are heard to be well, still has its version recalled. Those are the reports of a version that restarts it ([L3](L3-the-same-evidence.md)).

**The mend of V30 was attacked** with 36 stages signed by hand, beside shore and beyond a relay. Power cuts on every boat recalled none of 24 good releases, for 16 before the count of starts. All 12 that restarted their canaries were still recalled, one of them eight minutes later.
