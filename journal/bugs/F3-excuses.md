# F3: the checkers excuse broken promises

**Seen.** The swarm had six exceptions, used in 35 of 5,000 stories. The outside check passed a made-up record with 600 s on a rolled-back version. Two stories seemed to be false alarms, after a wipe and a restore.

**Cause.** An exception was added when a story failed, and several were wider than the fault that they were for.

**Fix.** The swarm has five exceptions, in `swarm/exceptions.rs`, and each now ends where its fault does. [The journal of the checks](../checks.md) tells of the outside check.

| Exception | It excused | It excuses |
|---|---|---|
| A restart before either place took the rollback ([A1](A1-old-disk.md)), and the checker's own rule for a boat that lost both | Any boat that had waited 20 s, or any fleet in which some station did not know, however far off or even switched off | A boat with no station that knew in range and awake all along, at no more than 50% loss. And it waited its time, or met one that did not know |
| The disk was stuck in a revert ([K2](K2-nothing-to-revert-to.md)) | A revert of any length, for one error in its first 30 s | One that never had 30 s without an error |
| The factory version was corrupt (K2) | A revert of any length | One that ends within 30 s of the repair. The history does not show whether the repair could have come sooner |
| An `activate` hung on into a revert (K2) | Any later step back past that version | Only the step that ends that revert |
| A slow swap was cut short | A step back for an older version's rollback ([A21](A21-older-rollback-steps-back.md)) | Only a restart before the swap counted |

For the first, the history now has `in_range` lines for each boat that has lost a rollback (`checker/alone.rs`).

**An independent check** found the first still wider than its known issue: one neighbour that did not know excused a boat that had shore in range too. That hid [Z16](Z16-a-neighbour-that-knows-no-better.md).

It also narrowed the outside check, whose `test_promises.py` has a made-up record for each of these:

| It excused | It excuses |
|---|---|
| A detector that was stopped, for any length of time | Only the time without a sound model (K2). `stop` no longer ends a revert |
| A boat whose fallbacks were wrecked, until its factory version was repaired | Not once it has loaded another sound model (K2) |
| A step back from any corrupt model | Only if the disk lacks a delta to repair it, or a sound base (K4) |

**27010324 was a false alarm.** The boat was killed while a slow detector had yet to confirm version 3, so the swap had not happened. The exception missed that, because the boat had activated 3 before its disk was wiped.
It now looks only at the present disk. 27021469 passes. Both are in `found/`.

**Tests.** `it_is_not_alone_beside_a_station_that_knows`, and those in `exceptions.rs`, each with a made-up history that used to be excused.
