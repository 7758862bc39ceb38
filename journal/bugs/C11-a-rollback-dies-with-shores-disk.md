# C11: a confirmed rollback was only on shore's disk, and died with it

**Seen.** `rollback` exited 0, with no boat in range and no warning. Shore was restored from a backup, and the boats ran that version on.

**Fix.** Shore keeps every record in the second place, written together with its audit entry, so an old data folder loses no order. `rollback` and `rollout V abort`
wait up to six seconds for a neighbour to say that it holds the same records, and warn on stderr if none does. `status --json` has that count, as `neighbours_in_step`.

A hello is only a claim, so a captured neighbour can silence the warning. A neighbour that is still catching up on other records does not.

**Tests.** In `an_order_ends_in_one_of_three_ways`: `a_rollback_says_if_no_other_station_has_it` and `an_old_data_folder_loses_no_order_…`.

**Cost.** With no neighbour, those commands take six seconds longer; the rollback itself does not wait. Shore's second place grows by about 4 kB a release.

**An independent check** gave rollbacks while the only boat was frozen, and then removed shore's log. The command warned, and the second place brought back every record under its
name. The dashboard's button said only "Done.", and now gives the same warning (`the_dashboard_says_if_no_other_station_has_its_rollback`; nobody else has checked
the mend). `import` does not warn, but its file is a second copy. An echoed digest was not tried: no proof could stop a captured neighbour from taking the record and dropping it.
