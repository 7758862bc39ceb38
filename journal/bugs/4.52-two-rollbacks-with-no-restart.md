# 4.52: two rollbacks with no restart send a boat past its last good config

**Found by** an independent check of upgrades and keys.

**Seen.** Configs 3 and then 4 were rolled back in the run that had kept 4. The boat went to its own file, and not to 2.

**Cause.** That run still believed that the launcher had 2.

**Fix.** When a slot is kept, the daemon drops from its list what the launcher has dropped.

**Tests.** `or_after_two_rollbacks_with_no_restart_between`.

**Cost.** None.
