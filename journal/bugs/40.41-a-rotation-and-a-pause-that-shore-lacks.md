# 40.41: a rotation goes by the pauses in shore's log, and not by the fleet's

**Seen.** By an independent check of [the pause](31.1-a-pause-stops-no-boat.md), on real daemons, in three forms:

1. A rollout is paused, shore is stolen, and the runbook is followed. A minute after the rotation every staged boat switches.
2. Shore is restored from a backup from before the pause, and takes a rotation before it has heard the boats. They switch,
   although `status` says that the rollout is paused.
3. Shore is restored from a backup that was made in a pause which has since been resumed. A rotation pauses the boats again,
   and `status` shows that.

**Cause.** A new rollout key voids every pause and resume at sea, as it must, since a thief may have signed them. Shore then signs
what its log has.

**What was done.** `import` now warns on a boat when a rotation voids a pause, and the manual says what to do. That is no fix.

**What could fix it.** A boat could tell its voided order for as long as it obeys that, and a shore that has lost its log could
enter it as a pause. A thief's pause would then outlast the rotation until the operator resumes. This has not been tried.

**Tests.** [Those of open bugs](../../verify/open-bugs/test_pauses.py) are expected to fail.
