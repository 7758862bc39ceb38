# B14: a recall raised no alert below a version that was rolled back by hand

**How it showed.** The operator rolled back 3, shore then recalled 2, and `alerts` was empty. In the other order, `status` and the dashboard dropped the reason for 2.

**Cause.** Only the newest rolled-back release was asked whether it had been recalled.

**Fix.** The newest that was recalled alerts, and is the one that `status` and the dashboard explain. Since shore now watches every live version (B6), so does its recall of one below the version on trial, until the next stage.

**Tests.** `a_recall_alerts_below_a_version_that_was_rolled_back_by_hand` and `a_recall_alerts_below_the_version_on_trial`. **Cost.** None.

**An independent check** restarted shore after a recall below the version on trial, which held, and moved the audit log on, which ended the alert. It is now read from the entry that each new volume repeats (`a_recall_below_the_version_on_trial_alerts_however_far_the_log_moves_on`). That mend has not been checked by anyone else.
