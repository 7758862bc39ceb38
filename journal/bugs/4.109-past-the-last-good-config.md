# 4.109: three rollbacks at once, or crashes, send a boat past its last good config

**Found by** an independent check of boats and upgrades.

This bug is open, and no fix has been tried.

**Seen.** Configs 2 to 5 had passed. A boat out of shore's range heard the rollbacks of 5, 4 and 3 together, and went to its own file. So did one that left config 3 for its crashes, after the launcher had dropped 2.

**Cause.** The launcher remembers two slots. The daemon asks for the return to an older one only as it hears a rollback, and only if that release is built at that moment.

**What would mend it.** To ask whenever a live release that passed its trial is built, and is newer than the one that runs. That must not undo a look back, nor drop a slot that is set aside, as any trial does now.

**Expected to fail.** `three_rollbacks_at_once_lead_to_the_config_before_them`.
