# A lone shore takes a revoked token before it has read its second place

**Found by** an independent check of a record under faults.

**How it showed.** A token was revoked while only the second place could save that. After a restart, shore accepted the
token until it had read the second place.

**Cause.** A lone shore answers tokens from what its data folder holds.

**Partly fixed.** Since [16.20](16.20-one-disk-confirms-an-order.md), such a revocation exits with 6 and names the
place, so it is not confirmed. Shore still does not wait for its second place before it takes tokens.

**Test.** None shows what is left. The check's script stops at the exit code of 6.
