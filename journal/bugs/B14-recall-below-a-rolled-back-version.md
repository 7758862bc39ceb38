# B14: a recall raised no alert below a version that was rolled back by hand

**How it showed.** The operator rolled back 3, shore then recalled 2, and `alerts` was empty. In the other order, `status` and the dashboard dropped the reason for 2.

**Cause.** Only the newest rolled-back release was asked whether it had been recalled.

**Fix.** The newest that was recalled alerts, and is the one that `status` and the dashboard explain.

**Test.** `a_recall_alerts_below_a_version_that_was_rolled_back_by_hand`. **Cost.** None.
