# A25: a damaged model that never ran was "being repaired", and was not

**Seen.** A relay kept a corrupt model for ten minutes.

**Cause.** It was kept for a neighbour's search, and only models that are being asked for are built.

**Fix.** A damaged model that nobody asks for is cleared away.

**Tests.** `a_damaged_model_that_nobody_asks_for_is_cleared_away`.

**Cost.** It is built or fetched anew if it is asked for again.
