# 12.3: a restored shore on an empty etcd uses a number twice

**Found by** an independent check of several shores.

**Seen.** With no boat in range, the shore entered that it had compared records with one, and took a second version 2.

**Cause.** A complete shared log counted as a boat, though the shore had filled it from its backup.

**Fix.** Such a log counts only if it has no open restore. That ends by [the proof](../303-when-a-restore-has-caught-up.md) from the boats.

**Test.** `on_an_empty_log_no_shore_ends_anothers_restore`.
