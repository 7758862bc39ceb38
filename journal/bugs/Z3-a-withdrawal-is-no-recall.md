# Z3: a withdrawal is not treated as a recall

**Seen.** By an independent check of [B15's fix](B15-withdrawn-version-is-misreported.md), on real daemons. A rollout was complete, and a rotation that was imported on a boat then withdrew the version. The fleet went back to version 1.
`rollout 2 wait` exited 0 and said "complete". Shore raised no alert and notified nobody, and its audit log named only the amendment. With the rollout still under way, nobody was told either.

**Cause.** A withdrawn release leaves the ledger, and no entry says so unless that ends a rollout. `wait` then goes by the rollout's last entry, and the alert and the notification go by rollbacks.

**Fix.** After a rotation, shore writes a `withdrawn` entry for each staged version that it did not keep. If the rotation came from another station, that raises `recalled` and is notified.
`wait` exits 3 for a version that shore no longer knows.

**Tests.** The first three in `a_withdrawal_counts_as_a_recall`.

**Cost.** One more kind of audit entry, which an older program passes over. It is written only once shore has met a boat, and only while the version's stages are among the last 500 to 1,000 entries.
