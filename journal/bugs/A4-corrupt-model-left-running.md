# A4: a model known to be corrupt was booted into, or left running

**Seen.** `recover` failed and left `current` on a corrupt or rolled-back model. The daemon logged `damaged` and never ran `stop`. A model repaired during a `check` was never loaded again.

**Cause.** Only a rollback set the deadline that ends in `stop`, and damage was looked at only between changes.

**Fix.** Corrupt is as forbidden as rolled back, and a repair of the disk does not clear it for the detector: only a load or a `stop` that began afterwards does. It breaks into a `check`.
With nothing sound to point at, `recover` and the daemon remove `current`. Where the disk will not let them, the new `driftnet guard` keeps the detector's unit from starting.

**Tests.** Four in `a_forbidden_model_is_replaced_or_stopped`, from `a_corrupt_one_is_stopped_if_current_cannot_move` on. On real daemons, `the_guard_passes_only_a_sound_current_that_is_not_rolled_back`.

**Cost.** At boot the guard reads the model once more. A detector whose copy in memory is sound is stopped too, if nothing sound can be loaded in 20 s. The boat cannot tell the two apart.

**An independent check** ran `recover` and `guard` on read-only, full and hung disks, and with corrupt models. Neither passed a forbidden one. With no daemon to ask, `guard` errs the safe way: it refuses a model that has a stray file, and waits for a disk that hangs.
Random stories with corruption found [R2](R2-a-hung-swap.md).
