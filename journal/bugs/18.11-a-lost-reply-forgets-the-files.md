# After a lost reply, rolled-back weights came back without a question

**Found by.** An independent check of the clients and connectors.

**How it showed.** The reply to a remote `publish` was lost, and its repeat succeeded. After that version's rollback, the same weights with another
settings file were signed with no warning.

**Cause.** `publish` noted a release's files only after an answer, and a repeat never did.

**Fix.** It notes them before it uploads. A line counts only while the ledger has a release of that model, so a failed upload leaves nothing that
matters.

**Test.** `the_files_of_a_release_are_noted_before_it_leaves`, in `daemons`.

**Cost.** A failed `publish` leaves 130 bytes for each large file.
