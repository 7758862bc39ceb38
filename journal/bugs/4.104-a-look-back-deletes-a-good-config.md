# 4.104: a look back deletes the last good config

**Found by** an independent check of boats and upgrades.

**Seen.** Configs 2, 3 and 4 had passed, and 4 was rolled back. After one look back, the rollback of 3 sent the boat to its own file, and not to 2.

**Cause.** A run keeps the releases that are newer than its own only if the launcher has them. The launcher had dropped 2 for want of room, so the look back cleared it away.

**Fix.** A run keeps the displaced releases too.

**Test.** `a_look_back_keeps_a_good_config_that_the_launcher_has_dropped`.

**Cost.** None.
