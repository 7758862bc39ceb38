# Held-back boats blamed the next release for the last one's change

**Found by** an independent check of staged rollouts, on real daemons.

**How it showed.** Version 2 raised the latency from 40 to 100, as intended. Version 3 had 100 too, and was recalled on
three canaries that had been held back on version 1.

**Cause.** Their baseline was of version 1, and nothing said so.

**Fix.** A boat that is a release behind marks its baseline, and shore takes the worse of that and the other boats'
([entry 271](../271-evidence-names-its-release.md)).

**What failed.** At first a boat dropped its baseline when it loaded the release between. On real daemons it was by then
already switching on, so it had none, and the stage was held.

**Tests.** `held_back_canaries_blame_the_next_release_only_for_its_own_change`, in `verdict`,
`evidence_names_its_release`.

**Cost.** A slight sickness is missed on such a boat if it usually scores better than the fleet.
