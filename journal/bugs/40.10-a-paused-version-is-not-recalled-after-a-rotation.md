# 40.10: after a rotation, a paused version that falls sick is not recalled (open)

**Found by** an independent check of the operator's tools.

**Seen.** A rollout was begun and paused while the export was on its way to the root key. After the import, three boats that ran the
version fell from 0.9 to 0.2. Five minutes later there was no verdict, and no alert said that nobody was watching.

**Cause.** Shore judges only staged boats. The rotation voided the stage, the boats kept the version, and shore signed no stage of a
paused version again.

**Tried, and undone.** Shore signed the stage again as soon as one of its boats reported that it ran the version. That passed in the lab,
where the boats never saw the gap. On real daemons shore then judged the version, but the staged boats' reports had no baseline, and after
five minutes at 0.2 the verdict was still "not enough evidence". It seems that a boat drops its baseline with the voided stage. The attempt
also ended the alert, so it was worse than the bug.

**What a fix needs.** A boat must keep its measurements of a version that it runs while no stage of it stands. By the same reading, a stage that
shore signs again at once can lose its baselines too, which has not been tried.

**Meanwhile.** The alert `stage_voided` now says that shore does not judge the boats that run the version.

**Test.** `and_is_recalled_meanwhile_if_it_falls_sick` is expected to fail.
