# A changed label refuses older bundles

**Found by.** An independent check of the record of clients' requests.

**How it showed.** Once a label had changed, `import` refused every earlier bundle, rollbacks too.

**Cause.** The daemon had dropped the replaced declaration, and so took it for news that needs the right to amend.

**Fix.** A declaration that has been replaced is no news.

**Test.** `a_rollback_is_taken_though_a_label_has_changed_since`.

**Cost.** None.
