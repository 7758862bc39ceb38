# `hold` and `logs` outstay their `--timeout` if shore hangs

**Found by** an independent check of clients and connectors.

**How it showed.** With `--timeout 8s`, and shore paused after the order, both commands were still waiting after 90 seconds.

**Cause.** The time was checked only between questions, and each question could take 300 seconds.
[B17](B17-wait-outlasts-its-timeout.md) had mended that for `rollout`, the only other command with this option.

**Fix.** The shared loop hands each look a client that waits only for the time that is left. `logs` reads the logs as they
come, so it has nothing left to ask at the end. The order itself gets the timeout, or 60 seconds if that is longer. The 10
seconds of `rollout` would be too few here, because `--timeout 0s` is the usual way not to wait for boats, and a slow shore
would then seem to have failed.

**Test.** `so_do_those_of_hold_and_logs_before_the_order_and_after_it`.

**Cost.** `logs` fetches the saved logs again whenever a boat has answered.
