# 4.109: three rollbacks at once, or crashes, send a boat past its last good config

**Found by** an independent check of boats and upgrades.

**Seen.** Configs 2 to 5 had passed. A boat out of shore's range heard the rollbacks of 5, 4 and 3 together, and went to its own file. So did one that left config 3 for its crashes, after the launcher had dropped 2.

**Cause.** The launcher remembers two slots. The daemon asked for the return to an older one only as it heard a rollback, and only if that release was built at that moment.

**Fix.** The daemon remembers a dropped slot for as long as it knows the release. It asks for the return whenever that release is built, and is the newest that the boat may run. A hold, a look back or a slot that is set aside puts that off. The right to return ends once the slot is kept, or has used up its attempts.

**Two attempts that failed.** The first waited for the node to call for `check`. The node makes no move forward before it has heard a station, so a lone boat stayed on its own file, which may be what keeps it from hearing any. The second allowed one attempt, and a stall of 20 s on a loaded computer used that up.

**Test.** `three_rollbacks_at_once_lead_to_the_config_before_them`.

**Cost.** The boat runs its own file for about 20 s on the way.

**Crashes.** A boat that had set its only slot aside still ran its own file. A trial is the daemon's only way to give the launcher a slot, and any trial makes the launcher drop what is set aside. So the launcher itself now keeps the slot that it last dropped in reserve, and runs that. The test is `crashes_after_a_rollback_lead_to_the_config_that_the_launcher_had_dropped`.

**What is left.** A release by radio cannot replace the launcher, so this needs the new package.
