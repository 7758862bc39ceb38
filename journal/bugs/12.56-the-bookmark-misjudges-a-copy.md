# A copy in another folder is no restore, and a move to a new disk is one

**Found by** an independent check of the fixes, on real daemons.

**How it showed.** An old copy of shore was started in another folder. It took a revoked token, and signed 100% after a pause.
And a shore whose folder was moved to a new disk counted as restored, although its second place was the original.

**Cause.** [The bookmark](../371-a-bookmark-outside-both-places.md) was ignored at another path. At its own path, every copy of
it was taken to be old, which was a fault of that fix.

**Fix.** The path no longer matters. A clean stop notes the inode of the second place's records, and when that last changed.
A copy of the bookmark is believed if both are still so, since no later run can then have written there.

**Considered.** The second place's folder would be a simpler witness, but an old copy can be unpacked into it.

**Tests.** `a_copy_in_another_folder_is_a_restore` and `moving_all_but_the_second_place_to_a_new_disk_is_none`.

**Cost.** A shore that is moved after a kill still counts as restored. A copy whose second place hangs starts 45 seconds late, once.
