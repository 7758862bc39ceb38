# 16.5: `backup` passes a damaged key of the backhaul

**Seen.** By a second independent check of backups. The restored shore could not start.

**Cause.** The backup made fewer checks than a start does.

**Fix.** It makes the start's check of the backhaul on the copy.

**Test.** `a_damaged_key_of_the_backhaul_is_refused`.

**Cost.** None.
