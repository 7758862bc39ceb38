# 12.10: a cut-off shore calls a rolled-back model published

**Found by** an independent check of several shores.

**Seen.** `publish` exited 0 with `already_published`, for a version that the others had rolled back.

**Cause.** A repeat decided on this shore's records, and needed no majority.

**Fix.** `publish` begins with a status that is proved current, and is refused without one.

**Tests.** `a_shore_that_has_just_lost_etcd_gives_no_answer_but_a_rollback`.

**Cost.** `publish --dry-run`, `publish --out` and `fit` are refused at such a shore too.
