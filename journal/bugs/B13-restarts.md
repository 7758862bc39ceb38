# B13: restarting the canaries' daemons recalled a good release

**How it showed.** Five restarts of three daemons, with sound detectors, and shore rolled back.

**Cause.** Restarts counted as any other fall does.

**Fix.** Restarts alone are doubt. If they began with the version, shore adds boats at once, and recalls when those have restarted twice, or if it has none to add. Where the operator signs the stages it alerts at once, and recalls after 15 minutes.

**Test.** `restarts_of_the_canaries_alone_cost_a_few_more_boats_and_recall_nothing`. That a model which reboots its boats is still recalled: `a_release_that_keeps_restarting_its_boats_is_recalled`, and the table's rows.

**Cost.** Such a model reaches up to 8 more boats at first, and is recalled two restarts later. A stage with no room to grow is still recalled for restarts from the start, whoever causes them.

**An independent check** restarted the canaries five times in a storm, and every boat five times on a sick release, 100 times each. The first was never recalled, and the second always at the first stage. With a storm, and each of 30 boats losing power every ten minutes, 3 good releases in 100 were recalled at 100%.

**That had two causes.**

- A canary that restarted in the storm reported its fall as carried over, and so was no longer a proven boat that had fallen too. The last stage then seemed to fall alone. Such a fall still accuses nobody, but now tells of the weather.
- Where every boat loses power, most canaries now and then restart in quick succession, and any two restarts of the later boats passed for the same sickness. Those now count only if the boat has never run steadily on the version, and restarts four times as often as before.

Of 1,000 good releases, 25 were recalled among 12 boats, 6 among 30 and 3 among 100. [The table](../../docs/rollouts.md#error-rates) has the figures now. About two in 1,000 are left among 12, when over half of them restart four times in a row by chance, as a version that
restarts its boats would have them do. So `a_storm_and_power_cuts_together_recall_at_most_three_releases_in_a_thousand` holds that row to the limit of every good kind. Its first draft asked for none in 200, and met one.

**An independent check** measured that row on another seed: 37 recalls in 20,000. So the limit of 3 in 1,000 is kept, and the first draft would have failed on one seed in three. The test is no weaker for it:
a rate of 1 in 100 passes the draft 13 times in 100, and the test once. But it has little room, and would fail on about one seed in nine.
