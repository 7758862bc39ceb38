# R2: a model that rotted while its swap hung was loaded

**Seen.** A version was verified, and the swap to it hung for a minute. It was corrupted meanwhile, and then given to `activate`, or by a revert to `activate_folder`.

**Cause.** Nothing bounded the time between the verification and the load.

**Fix.** After 30 s it is verified again. No revert that is still in time has waited that long.

**Tests.** `one_that_rots_while_its_swap_hangs_is_never_loaded` and the next, in `a_forbidden_model_is_replaced_or_stopped`.

**Cost.** One more reading of the model after such a hang. Corruption within those 30 s is still left to the scrub.

**An independent check** hung the disk for 0 to 90 s in a move forward, a revert and a start, with and without rollbacks. Each boat ended on the right version. But the fix let a hold through: see [V1](V1-a-hold-after-a-hung-swap.md).
