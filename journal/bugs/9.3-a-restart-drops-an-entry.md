# A restart drops the entry of a record that came by radio

**Found by** an independent check of several shores.

**How it showed.** A cut-off shore heard a rollback from a boat, and was restarted before it reached etcd. Every shore
then had the rollback, with no entry, alert or notification.

**Cause.** The records that awaited an entry were noted only as they arrived, in memory. After the restart the record
was shared bare, and the others took it for entered. The search for such rollbacks ran only at a start and at a change
of leader.

**Fix.** After each read of a complete shared log, shore works out which of its records that log lacks and no entry of
its own tells of. Those are strays, whatever their kind: releases, stages and amendments had the same fault. The shore
in charge also enters, at every look, any rollback that the ledger has and the state lacks.

**What is left.** A shore that refills an emptied etcd still writes all its records bare, since their entries may be
archived. A rollback that lost its entry in that way is entered by an unknown author. Another kind of record is not.

**Tests.** `a_rollback_from_a_boat_is_entered_once_though_shore_restarts_first`, in `parts`.
`a_rollback_that_has_its_entry_gets_no_second_one_after_a_restart` guards the other side, and passed before too.

**Cost.** One more pass over the ledger's records whenever the log or the ledger has changed.
