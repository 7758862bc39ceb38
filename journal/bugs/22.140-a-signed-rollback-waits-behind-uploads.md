# A rollback that the caller has signed waits behind uploads, and is refused

**Found by** an independent check of clients and connectors.

**How it showed.** With four uploads of one token under way, `rollback --key --shore` exited with 1 after 10 seconds, and the
boat kept the bad model. So did `import` of a rollback, and `POST /v1/releases`.

**Cause.** A signed rollback travels as a bundle, and shore chose the lane by the kind of request. Every bundle counted as a
transfer.

**Fix.** Shore reads a bundle up to its first delta before it chooses. One that ends within 1 MiB and has no delta takes the
lane of rollbacks, and so does a rotation. Both routes share that step. A new kind of request would have helped neither curl
nor older commands.

**Test.** `a_signed_rollback_passes_the_tokens_own_uploads_however_it_is_handed_in`.

**Cost.** Each connection may hold 1 MiB before it has a turn, as it may for JSON. A rollback inside an export with deltas
still counts as a transfer.
