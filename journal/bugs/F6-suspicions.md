# F6: what became of the suspicions

The independent checks left suspicions that came from reading the code. Each has been reproduced or dismissed. Those that were already in the journal are in [F5](F5-weakened-documents.md).

## What a boat runs, and odd inputs

| Suspicion | Finding |
|---|---|
| A killed daemon keeps its lock while a thread is stuck on the disk, and its successor stops nothing. | **Real**, shown with a paused daemon. If the holder gives no answer in five seconds, the successor reads the records, and runs `stop` if a revert is unfinished: `a_lock_whose_holder_does_not_answer_keeps_no_rolled_back_model_on`. |
| One failed read, days after another, counts as having lasted. | **Real.** An error is now forgotten after ten minutes with no try: `a_failed_read_long_after_another_is_not_taken_for_a_bad_sector`. |
| A `current` that is lost stays lost until the next start. | **Real.** Each round of the scrub now looks at it, and the boat puts it back and loads the model again: `a_current_that_is_lost_or_diverted_is_put_back_and_loaded`. |
| `driftnet-recover.service` has no time limit, and the daemon starts after it. | True of the unit. It now has five minutes. That was not tried under systemd. |
| A long `check` delays the next try of a fallback while the boat has no model. | **Real,** and open: [L6](L6-a-long-check-and-no-model.md). |
| The clock stands still while the computer is suspended, so a hold outlasts its 12 hours. | Not a bug. A suspended boat cannot move forward anyway, so the hold delays it by no more than its lease. [Operating](../../docs/operating.md#holding-a-boat-on-its-model) says that such time may not count. |
| Before Linux 5.7, `radio.interface` needs a capability that the unit lacks. | Not reproduced, for want of such a kernel. [Installing](../../docs/installing.md) now names the least version. |
| `new-shore` cannot write to a stick with FAT. | True, by reading: a data folder needs symlinks. The runbook now says so there. |
| `rollout --wait` outlasts its timeout if shore is frozen. | Mended with [B17](B17-wait-outlasts-its-timeout.md). |
| The Triton recipe loads `current` by itself. | Mended with [A3](A3-detector-reloads-current.md): it starts behind `driftnet guard`. |
| On a read-only disk, `status` says that the station is not running. | Mended with [C3](C3-no-socket-on-a-read-only-disk.md): `when_nothing_can_be_made_in_the_data_folder`. |

## The disk, and the promises on real daemons

| Suspicion | Finding |
|---|---|
| The scrub makes a lost copy of the log again without its reserve. | Mended with [C18](C18-bad-sector-in-the-log.md). `the_scrub_gives_a_copy_that_was_cut_short_its_reserve_again` now shows that. |
| A copy whose `stat` fails twice is made from the other, which may be behind. | Mended with C18: `what_only_an_unreadable_copy_holds_is_kept_until_it_can_be_read`. |
| Nothing repairs either copy of the factory version's index while the other is sound. | **Real.** Damage could add up until the parity was of no use. The scrub now writes either again: `the_scrub_repairs_either_copy_of_the_factorys_index`. It costs two small reads a round. |
| A killed `backup`, `new-fleet` or `enrol` leaves keys in a hidden folder. | Mended: the folder is in sight, and the next such command removes it. See `and_the_keys_in_one_that_was_cut_short_…` and [C21](C21-enrol-cut-short.md). |
| A rollback whose first save fails is audited with no name. | Mended with [C1](C1-a-refused-order-takes-effect.md): `a_rollback_on_a_hung_disk_is_confirmed_by_the_second_place_and_keeps_its_name`. |
| `publish` finds its base corrupt, and tells the station nothing. | **Real.** It failed until the scrub came round. It now has shore read that version at once, so it works when it is run again: `publish_has_shore_repair_a_base_that_it_finds_corrupt`. The control socket has one more request. |

## Shore

| Suspicion | Finding |
|---|---|
| The dashboard hides an alert once a newer version is published. | True, and fixed with [B21](B21-dashboard-follows-the-wrong-version.md): `publishing_hides_no_alert`. |
| A boat draws the number of an earlier start. | Reproduced, and fixed as [J1](J1-a-start-draws-an-old-number.md). |
| Publishing ends the alert for boats that cannot load. | True, and fixed with [B22](B22-alerts-end-while-their-trouble-lasts.md): `publishing_does_not_end_the_count_of_boats_that_cannot_load`. |
| A rollout that is begun with no boat in range never alerts. | Reproduced. Shore now raises `hears_no_boat` after 15 minutes, and notifies: `so_does_a_rollout_that_begins_with_no_boat_in_range`. |
| `wait` says "Shore goes on with it" of a dead shore or a paused rollout. | No longer so, by reading. On a timeout it repeats the last line of its progress, which is "Shore does not answer" if so. |

## The dashboard

| Suspicion | Finding |
|---|---|
| The Promote question gives an older version's verdict. | No longer so, by reading. It gives the verdict only if the trial is of the rollout's version, and otherwise "none". Shore checks that when it signs ([B20](B20-promote-acts-on-what-is-no-longer-so.md)). |
| A question that is open sends a replaced rollout's picks. | No longer so, by reading. The page sends no picks, and shore takes them from the rollout at the moment of signing. |
| "Live" for five minutes while the control socket hangs. | No longer so, by reading. A snapshot is dropped once the station has not answered for 5 s, and the page then says so. |

## Security

| Suspicion | Finding |
|---|---|
| A search walks the whole chain for every route. | Real, and fixed with [D4](D4-a-thiefs-records.md). A chain is walked only as far as its deltas are here. `a_chain_of_staged_manifests_costs_no_more_than_as_many_that_are_apart` sends a route advert for each of 1,000 chained manifests. |
| A withdrawn release keeps its stream's number. | Real, and fixed with [D4](D4-a-thiefs-records.md). The number is given up after ten minutes of no use. The test is `a_withdrawn_release_gives_its_stream_number_up`. |
| A new station lacks the amendments. | Real. After a revocation, a boat from `enrol` and a shore from `new-shore` both started with no amendment. Until they met the fleet they believed retired keys, and sent under the founding frame key. Both commands now save the fleet folder's amendments in the new station's log. The test is `a_new_station_knows_the_amendments_that_were_made_before_it`. The cost is that starting such a station in the fleet spreads an amendment that nobody has imported yet, without `import`'s warning of a withdrawal. A new boat still learns its own enrolment, and with it the newest frame key, over the air. |
| Signed talk keeps a revoked boat's key. | Real, and fixed with [D8](D8-a-retired-roots-licences.md). The keys are forgotten at each amendment. The test is `a_revoked_boats_talk_is_not_believed`. |

## The transfer

| Suspicion | Finding |
|---|---|
| A second rollback ends the repeats of the first. | It does, and it does no harm. The second's repeats silence the senders, and the first is pushed and fetched in that quiet. Over nine hops amid a release, on 16 seeds, the last boat heard the first within 3.0 s, for 2.8 s with no second. |
| With signed talk, a recording of shore's beacons is believed. | **Real,** and open: [U1](U1-a-replayed-schedule.md). |

## Security: a search walks the whole chain for every route

Real, and fixed with [D4](D4-a-thiefs-records.md). A chain is walked only as far as its deltas are here. `a_chain_of_staged_manifests_costs_no_more_than_as_many_that_are_apart` sends a route advert for each of 1,000 chained manifests.

## Security: a withdrawn release keeps its stream's number

Real, and fixed with [D4](D4-a-thiefs-records.md). The number is given up after ten minutes of no use. The test is `a_withdrawn_release_gives_its_stream_number_up`.

## Security: a new station lacks the amendments

Real. After a revocation, a boat from `enrol` and a shore from `new-shore` both started with no amendment. Until they met the fleet they believed retired keys, and sent under the founding frame key.
Both commands now save the fleet folder's amendments in the new station's log. The test is `a_new_station_knows_the_amendments_that_were_made_before_it`.

The cost is that starting such a station in the fleet spreads an amendment that nobody has imported yet, without `import`'s warning of a withdrawal. A new boat still learns its own enrolment, and with it the newest frame key, over the air.

## Security: signed talk keeps a revoked boat's key

Real, and fixed with [D8](D8-a-retired-roots-licences.md). The keys are forgotten at each amendment. The test is `a_revoked_boats_talk_is_not_believed`.

## Shore: the dashboard hides an alert once a newer version is published

True, and fixed with [B21](B21-dashboard-follows-the-wrong-version.md): `publishing_hides_no_alert`.

## Shore: a boat draws the number of an earlier start

Reproduced, and fixed as [J1](J1-a-start-draws-an-old-number.md).

## Shore: publishing ends the alert for boats that cannot load

True, and fixed with [B22](B22-alerts-end-while-their-trouble-lasts.md): `publishing_does_not_end_the_count_of_boats_that_cannot_load`.

## Shore: a rollout that is begun with no boat in range never alerts

Reproduced. Shore now raises `hears_no_boat` after 15 minutes, and notifies: `so_does_a_rollout_that_begins_with_no_boat_in_range`.

## Shore: `wait` says "Shore goes on with it" of a dead shore or a paused rollout

No longer so, by reading. On a timeout it repeats the last line of its progress, which is "Shore does not answer" if so.

## Dashboard: the Promote question gives an older version's verdict

No longer so, by reading. It gives the verdict only if the trial is of the rollout's version, and otherwise "none". Shore checks that when it signs ([B20](B20-promote-acts-on-what-is-no-longer-so.md)).

## Dashboard: a question that is open sends a replaced rollout's picks

No longer so, by reading. The page sends no picks, and shore takes them from the rollout at the moment of signing.

## Dashboard: "Live" for five minutes while the control socket hangs

No longer so, by reading. A snapshot is dropped once the station has not answered for 5 s, and the page then says so.

## What a boat runs, and odd inputs

| Suspicion | Finding |
|---|---|
| A killed daemon keeps its lock while a thread is stuck on the disk, and its successor stops nothing. | **Real**, shown with a paused daemon. If the holder gives no answer in five seconds, the successor reads the records, and runs `stop` if a revert is unfinished: `a_lock_whose_holder_does_not_answer_keeps_no_rolled_back_model_on`. |
| One failed read, days after another, counts as having lasted. | **Real.** An error is now forgotten after ten minutes with no try: `a_failed_read_long_after_another_is_not_taken_for_a_bad_sector`. |
| A `current` that is lost stays lost until the next start. | **Real.** Each round of the scrub now looks at it, and the boat puts it back and loads the model again: `a_current_that_is_lost_or_diverted_is_put_back_and_loaded`. |
| `driftnet-recover.service` has no time limit, and the daemon starts after it. | True of the unit. It now has five minutes. That was not tried under systemd. |
| A long `check` delays the next try of a fallback while the boat has no model. | True, by reading, and left so. Commands take turns, so to break in every two minutes would keep such a boat from ever passing a longer `check`, which may be its only way to a model. |
| The clock stands still while the computer is suspended, so a hold outlasts its 12 hours. | True, by reading, and not reproduced. The hold still lasts 12 hours of the time in which the boat could have moved forward. |
| Before Linux 5.7, `radio.interface` needs a capability that the unit lacks. | Not reproduced, for want of such a kernel. [Installing](../../docs/installing.md) now names the least version. |
| `new-shore` cannot write to a stick with FAT. | True, by reading: a data folder needs symlinks. The runbook now says so there. |
| `rollout --wait` outlasts its timeout if shore is frozen. | Mended with [B17](B17-wait-outlasts-its-timeout.md). |
| The Triton recipe loads `current` by itself. | Mended with [A3](A3-detector-reloads-current.md): it starts behind `driftnet guard`. |
| On a read-only disk, `status` says that the station is not running. | Mended with [C3](C3-no-socket-on-a-read-only-disk.md): `when_nothing_can_be_made_in_the_data_folder`. |

**An independent check** saw the tests of the first three rows fail without their fixes. It read those fixes, and found nothing.
