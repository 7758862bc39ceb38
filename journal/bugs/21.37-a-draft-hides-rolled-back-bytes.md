# A discarded draft hides rolled-back bytes with its number

**Found by** an independent check of key rotation.

**How it showed.** Drafts were signed with `--out` and thrown away, so the real release had their number. After its
rollback and a rotation, `publish` did not ask about its bytes.

**Cause.** The list was collected into a map by version, which kept one model for each number.

**Fix.** It is a set of pairs.

**Test.** `no_draft_hides_another_with_its_number`.
