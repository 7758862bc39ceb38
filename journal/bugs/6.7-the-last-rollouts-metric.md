# The last rollout's metric recalled a good release

**Found by** an independent check of staged rollouts, on real daemons.

**How it showed.** Version 3 renamed a figure that only version 2 had been judged by. It was recalled for failed health
checks, though none had failed.

**Cause.** A boat merged the metrics of two releases, and counted a fault if any of them vanished.

**Fix.** A boat keeps the metrics of each release apart. Only those of the running version can vanish, and only those of
the version that it is staged for can fall.

**Tests.** `a_metric_of_the_last_rollout_is_not_asked_of_the_next`, in `verdict`, `evidence_names_its_release`.

**Cost.** None.
