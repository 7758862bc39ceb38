# An upload that crosses a rotation is called published, and does not exist

**Found by** an independent check of clients and connectors.

**How it showed.** A key was rotated while a pipeline uploaded. The release never stood, but the audit log said
"published", and so did the command at one of three shores.

**Cause.** The whole stream was verified with the keys of its start, and the ledger dropped the record silently after
its entry had been saved.

**Fix.** The node checks that the records still stand before it saves them, and again before it proposes them to the
other shores.

**Test.** `an_upload_that_crosses_a_rotation_is_refused_and_leaves_no_trace`.
