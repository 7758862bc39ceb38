# C9: a restored shore answered before it had caught up

**Seen.** `rollout 2 wait` said "complete" of a version that was rolled back after the backup. `publish` used a number twice.

**Cause.** Only stages waited for shore to compare records with a boat. The rest cannot wait after every start, since a new fleet's shore must work before any boat is up.

**Fix.** `restore` writes `restored` in the audit log, and shore writes `caught_up` once it has compared records. In between, through any restart, `wait`, `publish`, `export` and the import of a
published bundle wait 30 s, and then refuse. A rollback does not wait. `restore` also keeps a second place that has outlived the station, and takes in what it holds.

**Tests.** `a_backup_is_whole`: `and_its_shore_vouches_for_nothing_…` and `and_a_second_place_…`.

**Cost.** A restored shore with no boat in range can neither publish nor export. Two new kinds of audit entry, and `restored` in `status --json`.

**An independent check** restored a backup of a restored shore that was still alone, and waited past the doubt's limit. It refused `publish`, `stage`, `wait` and `export` until it met a boat. But a shore that `new-shore` made in another's place used a number twice. `new-shore` now leaves `fleet/has-shore`, and marks any later shore as `restore` does (`and_a_shore_that_is_made_without_one_…`, seen to fail). So a second shore cannot publish before it has met a boat. Nobody else has checked that mend.

**Both folders put back by hand.** Nothing on shore's disks tells that from a restart. But the release key is kept elsewhere, so `publish` now notes beside it the last version that it gave to a station
(`published-by-FINGERPRINT`), and refuses any number up to that, unless a rotation has come since. The test is `nor_does_one_whose_folders_were_both_put_back_by_hand`. The cost is that a number which was lost with both
places, and which no boat heard, stays used.

**What cannot be fixed.** The key's folder may be put back too, or take no writes, or the release may come by `import`. Take a new fleet whose shore has published nothing, and one whose shore has published
version 2 to a boat that is now away, and was then put back with all that the operator has. Both hold the same bytes and hear nothing, so any program does the same on both. The first must be able to publish version 2, since a
new fleet's shore must work before any boat is up. Shore raises `twins` when it meets the boat. `even_with_the_folder_of_the_release_key` is expected to fail.

**A second independent check** restored in place and replaced shore, with and without its old second place. That held, but for [V2](V2-an-earlier-restore-hides-a-later.md), which is mended.

**An independent check** lost a release that was synced nowhere, and found [O10](O10-an-unsynced-release-leaves-its-number-free.md).
