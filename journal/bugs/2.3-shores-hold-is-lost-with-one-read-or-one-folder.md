# 2.3: shore's hold is lost with one read or one folder

**Found by** an independent check of the boat's core. The check of recorded histories found the lost folder.

**Seen.** A boat that had confirmed a hold of six hours switched models seconds after a restart, if one read of
`shore-hold` failed, a bit had flipped, or `data/` was old or empty.

**Cause.** The file had one copy and was read once, and every failure meant "no hold".

**Fix.** The hold is also an entry in the second place's records, and the later sound copy counts. With a damaged copy
and no sound one, the boat holds itself for ten minutes, in which shore repeats the order. The second place also names
the version that any hold is keeping, and a boat that has forgotten running it may move to that version alone.

**Tests.** `a_held_boat_that_loses_its_data_folder_returns_to_the_held_version_and_no_further`, and
`with_no_sound_copy_a_boat_holds_itself_until_shore_can_repeat_the_order`.

**Cost.** The second place's records are rewritten whenever the time left is saved, which is every ten minutes for most
of a long hold.

**What is left.** A boat with an empty `data/` runs the factory version until it has rebuilt the held one. A boat that
loses both places loses the hold until shore repeats it.
