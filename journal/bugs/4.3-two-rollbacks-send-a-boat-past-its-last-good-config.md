# 4.3: two rollbacks send a boat past its last good config

**Found by** an independent check of upgrades.

**Seen.** With configs 4 and 3 rolled back and no shore, the boat ran its own file, though 2 was live and on its disk.

**Cause.** The launcher remembers two slots of a kind, and any other needed a trial, which needed shore.

**Fix.** The daemon asks for a trial that needs no contact, and passes it at once. To have the launcher remember more
was the obvious fix, but would not have reached boats at sea.

**Tests.** `its_last_good_config_after_two_rollbacks_with_no_shore`.

**Cost.** None.

**What is left.** If the power fails during that return, or the rollback comes during a trial or a look back, the boat
still needs shore.
