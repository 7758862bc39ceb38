# Z3: a withdrawal is not treated as a recall

**Seen.** By an independent check of [B15's fix](B15-withdrawn-version-is-misreported.md), on real daemons. A rollout was complete, and a rotation that was imported on a boat then withdrew the version. The fleet went back to version 1.
`rollout 2 wait` exited 0 and said "complete". Shore raised no alert and notified nobody, and its audit log named only the amendment. With the rollout still under way, nobody was told either.

**Cause.** A withdrawn release leaves the ledger, and no entry says so unless that ends a rollout. `wait` then goes by the rollout's last entry, and the alert and the notification go by rollbacks.

**Open.** No fix has been tried. In `a_withdrawal_counts_as_a_recall`, `even_after_its_rollout_was_complete` and `and_someone_is_told_if_another_station_brought_it` are expected to fail.
