# A cut-off shore shows a recalled version as rolling out, and its one button rolls back the good version

**Found by** an independent check of the dashboard, in a real browser.

**How it showed.** One of three shores was cut off from etcd, and another recalled version 5. The page showed a green
"Live", said that the rollout of 5 ran by itself, and had one red button. That button rolled back the good version 2.

**Cause.** The page mixed two sources. The signed rollback had come by radio, so the headline moved to version 2. But
the recall and the end of the rollout were read from the log, which had stopped. Nothing marked the page as old.

**Fix.** A rollout counts only while its release is live, in one function that the headline and the offers both use. A
rollback that the log lacks is shown from its signed record. While shore cannot prove that it is current, the page says
"May be old", and no button is red unless an alert advises it.

**What else was tried or considered.** Taking the rollout out of shore's own view would have mended every reader at
once. But `rollout wait` uses that field to wait a moment for the reason of a recall, so the filter is in the overview.

**Test.** `a_recall_at_another_shore_is_shown_and_no_red_button_is_left_for_the_good_version`, with three etcd members
whose traffic is really cut.
