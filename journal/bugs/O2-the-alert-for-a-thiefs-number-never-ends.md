# O2: the alert for a withdrawn version never ends

**Seen.** By an independent check of [Z3's fix](Z3-a-withdrawal-is-no-recall.md), on real daemons. Version 66 was staged, and withdrawn as the runbook says. The fleet went on with version 2, and `recalled` stood for 66.
It would have done so until that number was reached, in the place of any later recall.

**Cause.** Only a stage of a higher number ended it.

**Fix.** So does any stage that shore signs afterwards.

**Test.** `a_withdrawal_counts_as_a_recall::the_alert_for_a_number_far_ahead_ends_with_the_next_stage`. **Cost.** None.

**An independent check** read the fix, took it out, and saw each test of it fail.
