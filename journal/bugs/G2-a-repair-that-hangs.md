# G2: a repair that hung left a boat with no model, for good

**Seen.** By an independent check. The fallback of a revert, or the running model, had a corrupt block, and the build that was to repair it hung. The detector was stopped at 20 s and never given the older model,
which was sound. If the running model was the corrupt one and `stop` failed, it ran on.

**Cause.** [A14](A14-corruption-steps-back.md)'s wait for a repair ended only when the build did.

**Fix.** It ends after three minutes, or once `stop` has failed. A revert waits far less: see [G5](G5-a-repair-makes-a-revert-late.md). The boat returns when the repair is done.

**Tests.** `a_repair_that_hangs_does_not_leave_it_without_a_model` and the next.

**Cost.** A repair that is only slower than that steps the boat back meanwhile. Three minutes are a guess: a build ahead, and the repair of a model and its base, at 22 s for each reading and writing.
