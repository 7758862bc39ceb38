# B15: a withdrawn version got the wrong exit code, and its successor was called recalled

**How it showed.** After `rotate --withdraw`, `wait` exited 5 and not 3. Once the number was used again, `status` said "Version 3 is recalled" while every boat ran it.

**Cause.** A withdrawn release leaves the ledger, so `wait` found no rollback. `status` went by the audit log alone, which names versions only by number.

**Fix.** A rollout that ended because its release is no longer live exits 3. No recall is shown for a number that a live release has.

**Test.** `a_withdrawn_version_counts_as_recalled_and_its_successor_does_not`. **Cost.** None.
