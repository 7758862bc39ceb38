# A shore that has been off since the backup ends a restore

**Found by** an independent check of restored shores.

**How it showed.** Two shores were made anew on an empty etcd, beside a third that had been off since the backup. With
no boat in range, `publish` signed a second version 2.

**Cause.** From reading the code, `recovery/restore.rs` takes any shore that was not restored for one that has all its
records. This is 12.5, with a shore in place of the boat.

**No fix was attempted.** The rule that is sketched in [12.30](12.30-empty-replacements-end-a-doubt.md) should mend
both. One test demands that one kept shore of three is enough, and would have to change.

**Test.** None yet.
