# 320. Fixes that cost more than their bugs

Each bug here keeps its expected failure, unless the text says otherwise.

## Built, and taken out again

Each of these made its expected failure pass.

| Bug | The attempt | What it broke |
|---|---|---|
| After three crashes in a revert, a boat loads without listening. | Always listen first. | A daemon that dies within the wait had no model for five minutes, in `a_revert_ends_though_the_daemon_keeps_restarting`. The bug needs a second rollback that the boat has not heard. |
| A long `check` delays the next try of the fallback. | End the `check` whenever that try is due. | Tries come every two minutes at most, so a `check` of 200 s never ended. A detector that could load only the new version stayed off for good, in `but_a_long_check_ends_on_a_detector_that_loads_only_the_new_version`. To run both at once would break the rule of one command at a time. |
| A restart before a load is confirmed makes a boat step back. | After one such restart, go on with the move. | No test that we ran, but the third promise itself: the boat restarts into a version that has never been confirmed, and may have ended the last run. After a power cut it has no model until `check` has ended again. |

## Not built, with the reason

| Bug | Why |
|---|---|
| A reboot forgets a rollback that neither place could save. | Nothing that outlasts the power has been written, so the boat is as one that never heard it. |
| With both places lost, `recover` passes a rolled-back version beside shore. | The disks are those of a boat that never heard it. Only a `recover` that runs the radio could differ, and the daemon is that. |
| A model that is corrupted as it loads is run for seconds. | The detector reads the file after any check of ours. Only fs-verity or a sealed copy in memory closes that gap. |
| Two reverts of 600 MB at once are late at 55 MB/s. | Both must be verified and loaded. Even three of those four readings take 33 s. |
| An old or doubly damaged data folder makes a boat step back, or run the factory version while it fetches its own. | The newer bytes are not aboard, so the other choice is no model. A whole model in the second place would mend it, at 600 MB on every boat's card. |
| On a read-only disk, `current` cannot leave a rolled-back model. | An unprivileged daemon cannot mount over it. It would have to lead through a link in memory, which the packaged `guard` and `recover` of 0.2.0 take for a missing model, and which is gone at each boot. |

The fifth row is a choice. The others, and the three attempts above, have since been shown to be limits: see
[1.9](bugs/1.9-corrupted-as-it-loads.md), [1.10](bugs/1.10-a-restart-forgets-an-unsaved-rollback.md),
[1.11](bugs/1.11-the-guard-passes-before-the-daemon-has-listened.md), [1.12](bugs/1.12-what-a-restart-cannot-know.md),
[1.100](bugs/1.100-three-crashes-in-a-revert.md), [1.101](bugs/1.101-current-on-a-read-only-disk.md),
[3.100](bugs/3.100-two-large-reverts-at-once.md) and [3.101](bugs/3.101-a-long-check-delays-the-fallback.md).
