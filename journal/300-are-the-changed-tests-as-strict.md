# Are the changed tests as strict?

A long series of fixes changes many tests, and could ease one unnoticed. An independent check of the tests therefore read every line that was removed or changed between c835775c and 58ec6c9a in the crates' tests,
their unit tests, their shared set-up, the lab, `verify/` and CI, whether or not its author had declared it. It built nothing and ran no test. It only replayed one test's scenario with programs that were already built.

Of the existing tests, 27 changed in their own text, and 16 more changed in meaning through one shared function.
**Of those 43, 12 are as strict, 6 are stricter, 21 follow a decision of the design, and 4 were eased. One of the four has been restored, and three are still eased at 58ec6c9a.**
No seed, scenario or checker of the simulator or the swarm changed. No test was dropped without a successor, and none was newly ignored or marked `should_panic`.

## Eased

| Test | What was lost | What restores it |
|---|---|---|
| `even_after_its_rollout_was_complete`, `and_someone_is_told_if_another_station_brought_it` and `the_alert_for_a_number_far_ahead_ends_with_the_next_stage` | They used to run the real `rotate`. Their shared function `withdraw` now signs a rotation of 0.2.0's kind by hand, and deletes the lists of published files. These three reuse no number, so the design does not ask for that. They no longer show that today's rotation gives exit code 3, a notification and an alert. | **This is still to do.** These three should run `rotate --fleet fleet --records RECORDS release --withdraw VERSION` again, and leave those lists alone. |
| `at_any_step_of_a_rollback_and_the_slot_never_starts_again` | It used to roll back just after the slot was kept. A new wait put that off until the run was steady, a minute later. | This was restored in 6e5c975f. It now waits only until both copies of `slots.json` show the kept slot's first strike. |

## Required by the design

| Test | Finding |
|---|---|
| The other 13 tests of `a_withdrawal_counts_as_a_recall`, and `a_withdrawn_version_counts_as_recalled_and_its_successor_does_not` | They reuse a withdrawn number, which only an older rotation now allows. Their assertions are the same. |
| `a_reboot_ends_a_hold` | A confirmed hold must now outlast a reboot. Its successor demands that a reboot neither ends nor renews one. |
| `an_order_passes_over_a_shore_that_answers_but_has_no_majority` | A shore takes no token until it has read the shared log. The test now cuts off a running shore, keeps its assertions, and checks the refusal after a restart. |
| The two tests of tokens after a restore | They give `token confirm` first. A new test demands that tokens are suspended until then. |
| `a_log_that_came_and_was_lost_is_no_success` | A failed save no longer counts as an answer, so a read fault now loses the log. The assertions are the same, and the old fault has a test of its own. |
| `a_baseline_that_was_measured_on_a_rolled_back_version_is_dropped_for_good` | A version that has fallen gives no baseline, so version 2 scores 0.54 where it scored 0.50. The check after the rollback still tells that from 0.55. |
| `a_kill_at_any_moment_of_a_swap_or_a_revert_breaks_nothing` | One limit is looser, as the next section says. |

## The test of kills

This test failed, and its rollback was then moved from 60 s after the restart to 72 s. That is a looser limit. The check accepts it, because a boat that starts into a stage must now
[wait for its baseline](bugs/5.1-a-boat-boots-into-a-release.md), and the old limit relied on boats skipping that wait. The decision names no figure; 72 s is the sum of the timers and one second.
The check replayed the test's 40 offsets, with 12 boats each, once for each row.

| Program | Kills after the stage | Rollback after | Runs in which every boat ran the release | Slowest switch after the restart | Kills between a forward swap and its confirmation |
|---|---|--:|--:|--:|--:|
| c835775c | As they were | 60 s | 40 | 41 s | 0 |
| With the fixes | As they were | 60 s | 25 | Over 60 s | 0 |
| With the fixes | As they were | 72 s | 40 | 70 s | 0 |
| With the fixes | 1.2 s later | 60 s | 40 | 20 s | 14 |

No run broke a promise. The replay also showed that the old kills never met a forward swap: they ended 0.86 s after the stage, and swaps began at about 1.5 s.
Since 6efd69ae the test plays the last row, with its old limit, and `nor_does_a_kill_before_the_boat_has_its_baseline` plays the third.

## Stricter, or as strict

| Change | Finding |
|---|---|
| `one_that_does_not_answer_is_as_good_as_lost` and `nor_do_fleets_of_six` | They are stricter. Both were expected to fail, and must now pass. The first has a new name, and also tries a read error. |
| The repair of a model that is corrupted as it is opened, and the refusal of an order behind one that was sent | They are stricter. The limits went from 90 s to 5 s, and from 12 s to 11 s. |
| `a_shore_without_etcd_honours_and_revokes_its_tokens_and_makes_none` | It is stricter. A revocation must now spread without etcd, and a shore that has not heard it must still be named. |
| `a_number_that_two_releases_share_cannot_be_staged` | It is stricter, since it only gained assertions. So did the check of the alert rules. |
| `a_status_that_comes_before_the_first_step_tells_of_no_hold` | It is as strict. It hangs another file, which is also read after the socket opens and before the node's first step. |
| `withdrawn_versions_do_not_crowd_honest_stages_out_of_a_rotation` | It is as strict. It still demands that only the honest stage is kept, and counts the new marks exactly. |
| The unit test of a boat that is silent after a rollback | It is as strict. It is now told which boats have reverted, and new tests cover how shore works that out. |
| Nine other tests | They are as strict. Only a name, a field, a comment or the acknowledgement of a save changed. |
| Shared set-up and the simulator | The crash count in `every_history_is_safe` is now part of the slots. A lone shore's seed is the same. The simulator gives up a verification where the daemon does. |
| Six planted bugs and two fuzz targets | They follow code that moved. Each planted bug defeats the same guard, and names the same test. |

## New tests

None of the 218 new Rust tests asserts nothing. Those with no `assert` of their own end in a wait, a command or a shared check that fails the test. Thirteen are expected to fail, each with a named message.
Each of the 68 tests in `verify/open-bugs` makes a demand. Three checks ask for less than they might seem to.

- **`store_survives_a_fault_at_every_step`** never runs the new job `SaveSummary`, and lists it among those that need keep nothing. A summary that forbids a version is a boat's only proof of that rollback.
  The test should save one, and look for it in `contents.summaries`.
- **`every_history_is_safe`** no longer visits every state of the launcher. It plays neither of the new events `Recovered` and `Recalled`, nor a run that is long enough to take back a slot that was set aside.
- **`verify/open-bugs/run`** succeeds whether a test fails or passes, and though a tenth of them cannot be set up. A test there whose bug has been fixed guards nothing.

## Afterwards

The three eased tests of withdrawals were restored as this check asked: they run the real `rotate --withdraw` again.
`a_status_that_comes_before_the_first_step_tells_of_no_hold` changed once more, with no second reader. A boat now also reads its charter before its socket opens, so the test arms the same fault after that read. Its assertions are the same.
