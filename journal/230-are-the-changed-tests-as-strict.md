# 230. Are the changed tests as strict?

A test may be replaced only by one as strict, and someone who did not write the change must check that. This entry is an independent check of
everything from 6c45c0b3 to 3575c980, including new tests that were changed after they had failed. [The last such check](179-are-the-changed-tests-as-strict.md) covers earlier changes.

I read the diffs of every existing test, test module, vector, fuzz target, example and checker, and of the lab. Where a check asked for less, I put the demand
back. **Ten checks had become weaker, or could pass without meeting their case. The product passed every restored demand that I ran.**
No existing scenario changed, no seed moved, and no test became an expected failure.

## What was weaker

| Check | What it had lost | What was done |
|---|---|---|
| `a-radio-senses-both-ends-of-a-ring` | This known bug became a regression test, but its seed no longer showed the bug. The program from before the fix passes it, at 29.8% under a cap of 30%. That program fails 9 of the seeds 1 to 12. | A test plays seeds 1 to 4 as well. The old program fails three of them, and the new one none. |
| `in_time_for_a_models_rollback_from_a_program_that_freezes` | The rollback is now ordered only once the daemon is frozen. Before, the freeze could also fall in the middle of the revert. | A second test forces that order. The model was off after 10 s of the 30 allowed. |
| `a_model_that_does_not_load_is_tried_once_…` | To avoid a race with shore's recall, version 3 was built on version 1. So the boat no longer had to build on the model that had failed. | Both versions are published first, which avoids the race too. |
| `under_a_cap_a_winner_takes_its_turn_…` | It allowed one claim without a turn, in a run that has only one claim. Its other assertion still caught the old bug when I put that back. | Claims and turns must be equal. |
| `versions_rise_and_build_only_on_live_ones` | Repeating a publish now succeeds by design, so the test changed the model's bytes. It then no longer offered the same bytes under a lower number. | It offers both. |
| `a_lost_answer_repeats_a_rollback_…` | The old relay was wrong, since it read a log that lags. The new one counts words in the audit log, and nothing showed that a rollback's entry has them. | The test asserts that it does. A second change keeps the other shore waiting until the answer is lost, which is stricter. The test then fails both for a client that repeats any order and for one that repeats none. |
| The fuzz target `control` | It decoded a bare request, though the socket now reads a call with a track and a caller. | It decodes the call. The target compiles, and was not run. |
| The package's test | The limit rose from 200 s to 500 s for all four boots, though only the first has more to do. | The other three have 200 s again. This was not run here. |
| The outside check of fetched logs | It used to crash when `logs` succeeded without a boat's log. It then took that for an empty log, which passed if the boat had a fault meanwhile. | One more line makes a missing log a violation. A falsified record passes without that line, and fails with it. |
| The launcher's `every_history_is_safe` | To save time it went from two releases of the config to one, so it never reaches four kept slots. | I ran the larger search once, with looking back. It passed, in 407,626 states and 428 s. The suite keeps the smaller one, so this check stays weaker. To repeat mine, add `c3` to `releases` and ask for four kept slots. |

## What is as strict

| Check | Why |
|---|---|
| The lab's radio and its main loop | Both were rewritten for speed. I built the new product into the old radio and the old loop, and played the swarm's seeds 230000 to 230119 in both labs. In 113 the history and the report were the same byte for byte. The other seven took over 40 s, and were not compared. |
| The lab's disk, checker and attackers | No loss, rate, limit or excuse changed. |
| `a_release_is_recalled_if_exactly_its_canaries_die` | It is stricter. For a while it asked for only 12 recalls in 24 seeds. It now asks for all 24, which include the old seed, and for 8 in a denser fleet. |
| `verify/upgrade/check.py` | It waits for a revert to end before it restarts a boat. The old check was wrong: it forbade a `stop` that the manual promises, and that `at_once_if_a_restart_cut_the_revert_short` demands. |
| `a_newer_report_overtakes_an_older_one_…` | It leaves out only the relay's own report. The order of the other three is still exact. |
| `a_schedule_fills_less_of_a_cap_…` | Its ranges are narrower, and follow [the wider margin](198-one-margin-for-every-cap.md). They record a real cost: at 500 kbps a schedule fills about 60% of the cap, where the test used to ask for 70%. |
| `and_its_shore_vouches_for_nothing_…` | The refusal stands for other bytes, and the repeat has an assertion of its own. |
| The unit tests of a plan | They compare the whole list of parts, which says at least as much. |
| The other tests of upgrades | A wrong key really keeps a boat from being heard, and the wrong list of neighbours did not. A lock now shows two detectors that overlap. The power cuts still insist that each step is reached. |
| The outside check | Its two new excuses need a fault that only the new kinds of run inflict. The trial of a doubting neighbour keeps its 23 s, and no longer counts the wait for a baseline. |
| The outside check of bad slots | It now passes over a gateway that keeps a config with a wrong radio port. The old check was wrong, because a trial takes shore's answer by any path. Every other boat and flaw is still checked. |
| The logs in the daemons' tests | Each start now gets a new log file, where it used to truncate the old one. No assertion changed, and every line must still parse. A dying daemon's last lines can no longer spoil the next run's log, or be counted in it. |
| The vectors | A report, a list and a receipt gained fields. None of them is stored. |
| The pipeline example | It still demands one rollout and one recall, and now also compares the boats' bytes. |
| All the others | Only types, names, paths and the shapes of messages changed, or cases were added. |

## What was left

- No test shows that a hold ends on time across a restart of shore. The simulator's bound rose from 750 s to 1,120 s because [its shore has no wall clock](224-holds-and-logs-from-shore.md),
  and the test on daemons asks only that the hold does not end early.
- No test forces the case in which a log reaches only another shore. Only the outside check can meet it, by chance.
- The simulator's checker knows nothing of holds, so only the tests that name them would see one broken.
- The lab's lure never asks for a rest in its false receipts. Only a test of one relay covers that lie.

## Planted bugs

Three of the 36 patterns no longer fitted the code, and two of those had not fitted at 6c45c0b3 either. The script would have stopped at the first.
CI now checks the patterns, which takes no build. Thirteen bugs are new.

| Guard | Planted bugs |
|---|---|
| Tokens | Any role may do anything. A revoked token is honoured. An order that was waiting for the signer survives its token's revocation. |
| Several shores | A client repeats any order whose answer was lost. |
| Slots | A slot starts though it is unsigned, altered, not staged, or rolled back. |
| Outside signers | A command, or shore, believes a signature without checking it. |
| Holds from shore | A hold is ignored, is renewed by a replay, or is outrun by a stage. |

The waiting order and the slot that is not staged had no test, so I wrote one for each. I ran these thirteen and the twelve bugs in activation.
Each test passed without its bug and failed with it. To save builds, many bugs were compiled in at once, each behind an environment variable. The other 24 were not run.

## Wrong guesses

I expected the simulator's shortcut for symbols to change some history, since it skips the lab's own work after such a frame. It changed none.
My first bug for a revoked token was caught for the wrong reason: the test failed while it was still making its tokens. So read where a test fails, and not only that it does.

## A later change: the memory of an import

`a_delta_larger_than_the_daemons_memory_is_imported_…` allowed shore a peak of 32 MB, including the mapped pages of its program. It passed on a busy machine, and failed every time on an idle one, at 35 to 39 MB.
Of that, 22 to 24 MB were mapped files, and 13 to 16 MB were shore's own. The program has grown, and [a boat on 0.1.0 mapped about 9 MB](216-what-tracks-cost.md), which left about 23 MB under the old limit.
The test now leaves out mapped files, and allows 20 MB. An independent check found that a partly mapped delta could then go uncounted, so the test also forbids any mapped file but the program and its libraries. It no longer notices a program that merely grows.
