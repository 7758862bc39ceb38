# A11: a `stop` that hung or failed was not tried again in time

**Seen.** The rolled-back model ran for 41 s behind a hung `stop`, and 148 s behind the `check` of a newer version.

**Cause.** `stop` had `activate`'s limit and was never aborted. After one failure the revert was no longer urgent.

**Fix.** `stop` is broken off after four seconds, and from its third try gets twice as long each time, in case it is only slow. A `stop` or a fallback that is due breaks into any `check`.

**Tests.** `a_stop_that_hangs_is_broken_off` and `a_check_does_not_keep_stop_from_being_tried_again`, in `a_forbidden_model_is_replaced_or_stopped`.

**Cost.** While both `stop` and the fallback keep failing, a `check` that outlasts the pauses between them never ends.

**An independent check** sent a rollback during a long `check`, with an `activate` and a first `stop` that both hung and ignored SIGTERM. The model was off after 26 s.
