# A load waited for a process that had already ended

## The problem

`a_revert_ends_though_the_daemon_keeps_restarting` failed in one full run of `.ci/run`. It kills a reverting boat every two
seconds, six times, and from the third of those runs on the boat must load its fallback at once. In a loop it failed 1 run in 40.

## The cause

Each run of a reverting daemon leaves a deputy, which the next run kills. Before its first load or `stop`, a daemon waits up to
1.95 s for such processes to go, because one of them may be a detector that holds a port. It looked for them in `/proc`, where
a killed orphan stays until the computer's first process reaps it.

That process reaped only every two seconds on the test machine. So a load waited between 0 and 1.95 s, and since the test's
period is two seconds too, an unlucky phase spoilt all four tries. In a container whose first process reaps nothing, every
first load and first `stop` after a crash came 1.95 s late.

## The fix

A process that is a zombie and has no other thread has closed its files, so the daemon no longer waits for it. A zombie with
another thread is still awaited, since that thread may be stuck on a disk with the port open.

| The test's story, under a parent that reaps nothing | Runs that loaded the fallback |
|---|--:|
| Before | 0 of 6 |
| After | 6 of 6, each at the first chance |

The test is unchanged. `nothing_waits_for_a_process_that_has_ended_and_is_not_reaped` tests the rule itself.

## Wrong guesses

- **A starved disk or processor.** The failed run was quicker than most. With each sync delayed by up to 288 ms, the boat loaded
  at its first chance more often than on a quick disk, which pointed at a race with a fixed timer.
- **The service record,** whose saves share a lane with the count of starts. That count rose in every run.
- **A lost note of when `stop` is due.** With the notes deleted the boat ran `stop` first, and then loaded on time.
