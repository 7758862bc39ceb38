# 4.4: a lost label drops the config

**Found by** an independent check of upgrades.

**Seen.** A boat that had lost the config track's label ran its own file after a restart.

**Cause.** `driftnet slot` asked for today's labels.

**Fix.** It asks only for a stage. Under the package of 0.2.0, a program that came by radio verifies the skipped config
itself.

**Tests.** `a_config_for_a_label_that_it_has_lost`.

**Cost.** None.

**What is left.** That package still refuses a program whose own track's label is lost.
