# C9: a restored shore answered before it had caught up

**Seen.** `rollout 2 wait` said "complete" of a version that was rolled back after the backup. `publish` used a number twice.

**Cause.** Only stages waited for shore to compare records with a boat. The rest cannot wait after every start, since a new fleet's shore must work before any boat is up.

**Fix.** `restore` writes `restored` in the audit log, and shore writes `caught_up` once it has compared records. In between, through any restart, `wait`, `publish`, `export` and the import of a
published bundle wait 30 s, and then refuse. A rollback does not wait. `restore` also keeps a second place that has outlived the station, and takes in what it holds.

**Tests.** `a_backup_is_whole`: `and_its_shore_vouches_for_nothing_…` and `and_a_second_place_…`.

**Cost.** A restored shore with no boat in range can neither publish nor export. Two new kinds of audit entry, and `restored` in `status --json`.

**An independent check** restored a backup of a restored shore that was still alone, and waited past the doubt's limit. It refused `publish`, `stage`, `wait` and `export` until it met a boat. But a shore that `new-shore` made in another's place used a number twice. `new-shore` now leaves `fleet/has-shore`, and marks any later shore as `restore` does (`and_a_shore_that_is_made_without_one_…`, seen to fail). So a second shore cannot publish before it has met a boat. Nobody else has checked that mend.

**Still open.** A shore whose `data/` and second place were both put back by hand can use a number twice, and raises `twins` when it meets a boat. Nothing on its disks tells that from a restart, after which it must be able to publish alone. `nor_does_one_whose_folders_were_both_put_back_by_hand` is expected to fail.

**A second independent check** restored in place and replaced shore, with and without its old second place. That held, but for [V2](V2-an-earlier-restore-hides-a-later.md).
