# A shore that has been off since the backup ends a restore

**Found by** an independent check of restored shores.

**How it showed.** Two shores were made anew on an empty etcd, beside a third that had been off since the backup. With
no boat in range, `publish` signed a second version 2.

**Cause.** Any shore that was not restored was taken to have all the records. This is 12.5, with a shore in place of the
boat. A restored shore also took its restore back on a forced etcd, if it had once joined that log.

**Fix.** [No shore ends another's restore](../340-the-shores-word.md), and none takes its own back on a log in doubt.

**Test.** `on_an_empty_log_no_shore_ends_anothers_restore`. It replaces a test which demanded that one kept shore of
three be enough.

**Cost.** As for [12.30](12.30-empty-replacements-end-a-doubt.md).
