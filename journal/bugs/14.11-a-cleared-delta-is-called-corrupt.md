# 14.11: `export` calls a delta corrupt that a rollback cleared away

**Seen.** By an independent check of the operator's tools, in 10 of 112 exports at a busy shore.

**Cause.** A chunk that was gone counted as damaged.

**Fix.** Shore asks its ledger again before it blames the disk.

**Test.** `a_delta_that_a_rollback_clears_away_is_not_called_corrupt`.

**Cost.** None.
