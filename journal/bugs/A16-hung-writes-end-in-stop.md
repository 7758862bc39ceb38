# A16: hung writes ended in `stop`, though the fallback could be loaded

**Seen.** On a frozen disk a rollback left the boat with no model, where on a read-only one it reverted in 0.2 s.

**Cause.** The revert waited for its swap. Any earlier write in that lane also held up the verification.

**Fix.** Verifying has a lane of its own. While a forbidden model must be got off, a swap or mark that takes three seconds is left behind, and the fallback is loaded by `activate_folder`.
Without that command the boat goes on waiting, since the swap may only be slow.

**Tests.** `by_its_fallback_though_every_write_hangs` and `by_its_fallback_as_soon_as_a_slow_swap_ends`.

**Cost.** One more thread. A swap that is only slow costs a second load.

**An independent check** ran 2,300 random stories on the bench, which mix rollbacks, hung writes, a stuck `current`, holds, kills, orderly ends and a detector that restarts, fails or hangs. Every revert was in time, and every boat settled once its disk worked. It found [R2](R2-a-hung-swap.md).
