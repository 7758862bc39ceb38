# A repeated rollout completes at once while its version alerts

**Found by** a review of how rollouts end, and confirmed with a whole shore and 200 simulated boats.

**How it showed.** A rollout completed. Four of its 50 boats then fell, and shore alerted. The same rollout was ordered again,
and was complete at once, which gives `rollout --wait` an exit code of 0.

**Cause.** A stage that has passed stays healthy until many of its boats fall, and only alerts meanwhile. Completion read the
verdict and not the alert.

**Fix.** A stage that passed earlier completes no rollout while it alerts. An alert for absent boats does not count if the
others are well, since a large fleet always has some. The rollout completes when the alert ends, or by `promote`, with exit
code 9. We did not judge the stage afresh, because the rules for a first trial recall on less evidence than those for a late fall.

**Test.** `a_rollout_that_is_begun_again_does_not_complete_while_its_version_alerts`, in `parts`. It fails without the fix.
