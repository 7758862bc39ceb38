# 14.4: later rollbacks or a voided stage hide an unreverted boat

**Seen.** By an independent check of the record against every promise. A rotation voided the wider stage of a
rolled-back version, and after a restart nobody was listed. A review had found the same after 16 later rollbacks.

**Cause.** Only the loss of every stage was noticed, and the state keeps only 16 rollbacks.

**Fix.** The state keeps the number of every version that was staged and then forbidden. If the log knows of a wider
stage than the records do, every boat counts until it answers.

**Test.** `a_boat_stays_unreverted_though_a_rotation_voids_its_stage` and `later_rollbacks_and_a_restart_clear_nobody`.

**Cost.** A few bytes of each snapshot for each rollback.
