# O3: a rollout passes to the next release with its number

**Seen.** By an independent check, on real daemons. Shore had met no boat since its start. Version 2, which had a rollout, was withdrawn, and another model was published as 2. When a boat came, shore staged that one to 100%.

**Cause.** A rollout names a number. It ended only if shore looked while no release had that number, and shore does not look until it has compared records.

**Fix.** It also ends if the release was signed under a rotation that came after the rollout began.

**Test.** `a_withdrawal_counts_as_a_recall::its_rollout_does_not_pass_to_its_successor`. **Cost.** None.

**An independent check** read the fix, took it out, and saw each test of it fail.
