# 27.5: an import hides that its rollback is not saved

**Seen.** By a review of the design, and then by an independent check. A shore with a read-only disk and the rule of two
people imported a stage and a rollback. It said that the rollback had taken effect, and had lost it after a reboot.

**Cause.** The reply was one value, and each later outcome of the upload replaced the earlier one.

**Fix.** What is unsynced is kept beside the outcome, and one function makes every reply from both. So a refusal of the
stages, a failure further on in the file and an unknown outcome all say it.

**Test.** `no_ending_hides_a_part_that_is_not_synced`.

**Cost.** None. Such an import still exits with 8, since a part of it was refused.
