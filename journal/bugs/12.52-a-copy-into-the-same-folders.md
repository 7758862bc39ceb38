# An old copy that is unpacked into the same folders brings back a revoked token

**Found by** an independent check of restored and replaced shores, on real daemons.

**How it showed.** An archive of both places was unpacked into the existing `data/` and `second/`. Shore did not count as restored.

**Cause.** Shore knows a copy [by its folders' times of birth](../341-where-shores-disks-are.md), which this keeps.

**Fix.** [A bookmark beside the config](../371-a-bookmark-outside-both-places.md) names the last entry, and a shore that
lacks it counts as restored. So does one whose bookmark was unpacked with the rest.

**Tests.** `a_copy_that_is_unpacked_into_the_old_folders_is_a_restore_too` and
`one_of_several_that_is_put_back_counts_as_restored_only_if_the_log_is_lost_too`.

**Cost.** One more small write for each entry, which no order waits for.
