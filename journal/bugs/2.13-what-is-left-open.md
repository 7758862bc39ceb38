# 2.13: three faults of the disk that are left open

None of these was attempted. Each has an expected failure.

| What goes wrong | Why it is left | Test |
|---|---|---|
| A boat steps back with no rollback if `data/` is older than its model, or the model and its delta are both corrupt. | The newer bytes are gone. To keep them needs a whole model in the second place, which today needs 100 kB. | `a_boat_whose_data_folder_is_older_than_its_model_does_not_step_back`, and the one after it |
| A corrupt fallback that the fleet has forgotten stays damaged while the daemon keeps restarting. | It is never run. To drop it at once would lose the chance that a direct neighbour repairs it. | `a_forgotten_fallback_that_is_corrupt_is_cleared_away_though_the_daemon_keeps_restarting` |
| On ZFS, a full disk refuses a write into the reserve for rollbacks. | See [2.45](2.45-no-reserve-on-btrfs.md), which mends btrfs. | `a_full_disk_on_which_no_reserve_works` |
