# Z25: canaries that kept restarting outvoted the boats that fell

**Seen.** By an independent check, in trial 7103 on twelve real daemons. Version 3 scored 0.5 for 0.9. Its five canaries were out of shore's range, and their daemons were killed every 4 to 18 s.
Shore added five boats, and all five fell. It alerted, but had not recalled the release after 480 s.

**Cause.** Restarts alone may not carry a recall ([B13](B13-restarts.md)), so those canaries' word was taken out. But they were still counted, as boats that are not unhealthy: five of ten is no majority.
Since [Z16](Z16-a-neighbour-that-knows-no-better.md) they never lasted until a first load, and so never had a score of their own.

**Fix.** A boat whose restarts do not count, and that has no score, counts on neither side, as a silent one does. The quorum of three is as it was.

**Test.** `silence_and_restarts_hide_no_sickness::canaries_that_restart_too_often_to_score_do_not_outvote_the_boats_that_fall`. That release is recalled after 509 s. Before, it was only when the restarts ended, after 1,534 s.
On real daemons, the trial's two forms were then recalled after 12 and 420 s.

**Not chosen.** To let the restarts count once the added boats fall. Then cold detectors on those few boats could recall a good release.

**Cost.** None found in the table's rows with restarts or power cuts. The recall still waits for boats to be added, four minutes each time.

**An independent check** found that the fix let three cold detectors recall a good release: [Z26](Z26-restarts-hasten-a-recall.md). Two liars recalled nothing in a rollout of 3, 4, 5 or 9 canaries, with up to seven of them restarting.
Where the operator signs a stage of four, two liars now recall it beside one boat that keeps restarting, as they already did beside a dead one.
`what_shore_cannot_tell_apart::two_liars_in_a_stage_of_four_recall_nothing_though_a_third_boat_keeps_restarting` is expected to fail.

**The recall was then late.** On real daemons two forms of the trial missed its limit of 480 s. Copies with a longer watch recalled it after 511 and 537 s: [the runs](../checks.md#after-the-last-fix).
Shore waited twice. The first two boats that it added fell within 15 s, but a recall takes three. It waited four minutes before it added more, though no boat was left to speak. Then came Z26's four minutes.

**Fix.** If some staged boats restart too often to score, and all the others accuse the version, shore adds boats at once. Z26's wait is as it was.

**Test.** `and_that_release_is_recalled_within_eight_minutes` failed before. The recall comes at 392 s, for 631. The same story on twelve real daemons, with kills, also gave 392 s, which is 332 s after the stage.

**Cost.** The added boats get the release four minutes sooner, so a good one with cold detectors may reach a few more boats early. Ten boats of twelve still run the sick one.

**The second fix was attacked** at shore alone, with 80 drawn stories of a good release: restarting canaries, up to two liars, and detectors that score low for up to 280 s. Liars alone recalled it in none of 16.
The fix changed the outcome of two. There the added boats scored low for 200 s, and now did so together with the one canary that could score, which recalled the release.

**That test failed under one set of dice in 40,** at 631 s. One canary lost power before it had switched, and never lasted long enough again. Shore took it for a boat that might yet speak, and waited the four minutes.
A staged boat that is unhealthy and has not switched is now no reason to wait. `also_if_one_of_those_canaries_never_lasts_until_it_has_switched` failed before.
