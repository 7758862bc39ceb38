# 890: the table of bounds

**The problem.** Ten faults had one cause: a list with a bound dropped something that was in use, and said nothing. [The rule](801-what-a-bound-may-drop.md)
is now that a bound drops only what nothing runs, awaits or names, and that an order which would overflow it is refused.

These tables say what each bound does when it is full. They are from reading the code, and name a test only where one goes to the limit.
**The review is not finished.** It has not covered deliveries, routing, the backhaul, upgrades, notifications, `fit` or the lab, and
many bounds here have no test at their limit.

## Orders and the API

| Constant | Value | When it is full | Test at the limit and past it |
|---|---|---|---|
| `MOST_VERSIONS` in `shore/log/state/settings.rs` | 16 | Drops only a version that is rolled back or has its stage of 100%. Any other stays until boats have forgotten it. | `versions_that_have_had_their_last_stage_make_room` |
| `MOST_BOATS` in the same file | 2,000 | Drops the boats that a signed stage names. A rollout whose other boats would not fit is refused. | `only_boats_that_a_stage_names_make_room`, `boats_that_no_stage_names_stay_and_the_order_that_would_not_fit_is_refused` |
| Publishers and approvals, `shore/log/state/approvals.rs` | The charter's history, 64 | Drops a version that boats have forgotten, unless it was approved last. | `a_version_leaves_the_table_once_boats_have_forgotten_it` |
| `MOST_PAUSERS` in `shore/log/state/steering.rs` | 16 | The pause needs a second person to end it. Nothing is refused to that person. | `a_pause_with_more_givers_than_fit_needs_a_second_person` |
| `MOST` in `shore/log/state/refused_rollbacks.rs` | 16 | The oldest alert gives way, and its entry stays in the audit log. | `one_more_than_fits_takes_the_place_of_the_oldest` |
| `MOST_REVOKED` in `shore/log/state/tokens.rs` | 256 | A token that is not listed counts as revoked by its place in the log. | `no_old_part_of_the_log_revives_a_token_or_ends_one` (past it only) |
| `MOST_TOKENS` in `shore/decisions/tokens.rs` | 100 | A new token is refused. A revocation never is. | `the_hundredth_token_is_made_and_the_next_is_refused_even_if_both_come_at_once` |
| `MOST_PLAN_BYTES` in `shore/decisions/mod.rs` | 256 KiB | The rollout is refused. | An older test, past it only |
| `MOST_UNKNOWN` in `shore/desk/rollbacks.rs` | 64 for each token | A further rollback of a version that shore does not know waits a minute, and is refused to its caller. Those of known versions have no limit. | `no_other_rollback_takes_the_room_of_one_that_is_to_be_kept` |
| `MOST_METRICS`, `MOST_STAGES`, `MOST_BOATS`, `MOST_LABELS` in `shore/orders/sizes.rs` | 16, 1,000, 65,000, 64 | The order is refused as it is decoded. | `each_list_may_be_as_long_as_its_limit_and_no_longer` |
| `MOST_FILES` in `shore/desk/introduced.rs` | 16 | The log notes only the first 16 large files of a release, by which `publish` recognises rolled-back weights. | None |
| `MOST_NAMED` in `shore/orders/addressees.rs`, `MOST_SHOWN` in `control/status/approval.rs` | 20, 3 | Only the words are shortened, and they count the rest. | `a_rollout_that_awaits_approval_is_shown_so_behind_any_number_of_later_versions` (the view's list) |
| `MOST` in `daemon/web/connections.rs` | 64 | Closes the connection that has been idle longest, or else the oldest of whoever has most. | `an_idle_connection_goes_first_and_then_a_poll_but_no_handshake_and_no_step_of_a_command` (the choice only) |
| `AT_ONCE`, `URGENT_AT_ONCE` in `daemon/web/site.rs` | 4, 64 for each token | A request waits, and then gets 429. A rollback only waits. | Older tests in `pollers_shut_out_no_rollback.rs` |
| `LARGEST_JSON`, `LARGEST_CALL` | 1 MiB, 4 MiB | The request is refused. | Older tests, past it only |

## Rotations, holds and shore's log

| Constant | Value | When it is full |
|---|--:|---|
| `Postscript::MOST_PLANS` | 16 | Never: a fleet has 16 tracks at most, each with one rollout. |
| `Postscript::MOST_REVOCATIONS` | 12 | The oldest leaves the list, and the postscript says from which entry on it is complete. Those that a restore has lost come first. |
| `closing::MOST_RELEASES` | 5,000 a track | `rotate` is refused, and `--withdraw` forces it. |
| `closing::MOST_STAGES` | 2,000, shared by all tracks | Narrower stages and those of versions that nobody is to run go, old ones first. The widest stage of a version in service is kept past the limit. |
| `closing::MOST_IN_ALL` | 7,500 | `rotate` is refused, and `--withdraw` forces it. |
| `closing::STAGES_OF_A_RELEASE` | 16 | The narrowest go, which the widest includes. Shore signs its own retries and waivers again. |
| `closing::MOST_WITHDRAWN` | 1,000 a track | Higher withdrawn numbers get no mark. They are withdrawn all the same. |
| `in_service::MOST_OLDER` | 64 | Stations forget the oldest release in service outside the window. This is open: it takes 65 groups of boats, each on its own old version, and nothing refuses the stage that overflows it. |
| `in_service::MOST_FOR_LABELS` | 16 | Shore keeps no model for the oldest group, and must fetch it from a boat. Not changed; docs/disk.md names it. |
| `instructions::MOST_STANDING` | 2,000 holds | A hold that adds one is refused. A renewal, an end, a hold for all and a request for logs are not. |
| `instructions::MOST_BYTES` | 400 bytes of a list | The orders take turns. |
| `own_stages::MOST_BYTES` | 16 kB a track | Stages that a later one includes go first, then the oldest. Only stages since a rotation's export are needed, so this bites after about 50 versions between an export and its import. `import` then warns of the voided stage. |
| `own_orders::MOST_ORDERS` | 64 a track, two for each release | The oldest goes. Only those since a rotation's export are needed. |
| `releases::MOST_RELEASES` | 64 | The oldest that neither alerts nor is among the last 32 staged goes. Exposures outlast it. Not changed. |
| `releases::MOST_ROLLBACKS` | 16 | The oldest leaves the display. `Exposures::recalled` keeps every one. |
| `releases::MOST_VERDICTS` | 8 | The oldest goes, but never a sick verdict whose rollback is still to be entered. |
| `releases::MOST_FILES` | 256 | The oldest line goes, which only guides `publish`'s question. |
| `releases::MOST_AMENDMENTS` | 256 | An older amendment's author is shown as unknown. |
| `reverts::MOST_AHEAD`, `MOST_TRIED` | 64, 1,024 | A withdrawn number beyond them is listed only if the log has its stage. |
| `LastRan::dropped` | 4 | Decides nothing any more once the boat's confirmation is kept. |
| `roll_call::MOST_CALLS` | 4 | The oldest call goes, and shore repeats its own. |
| `volumes::VOLUME` | 500 entries | A new volume begins, under a snapshot. |

## The verdict and reports

| Constant | Value | When it is full | Test at the limit and one past it |
|---|--:|---|---|
| `verdict::MOST_METRICS` | 4 | A report has the running version's metrics first. Shore refuses a stage that would not fit beside a version in use. | `two_versions_in_use_watch_four_metrics_between_them`, `a_boat_reports_the_metrics_of_the_version_that_it_runs_before_any_other` |
| `logbook::samples::MOST_KEPT` | 256 | Unwatched metrics are not kept. When a stage names one, the boat awaits its baseline. | `a_boat_awaits_a_baseline_of_a_metric_that_it_had_no_room_for` |
| `reports::staged::MAX_RELEASES` | 8 | The running version, the next, one stepped back from and all in service are followed regardless. The oldest of the rest go. | `trials_on_another_boat_do_not_crowd_out_the_version_that_this_one_runs` |
| `MOST_BASELINES` | 6 | The boat's own releases come first, then those that hold it back, then those in service. A control can lose the oldest in service (open). | `trials_on_one_boat_leave_the_controls_their_baselines`, `a_control_follows_six_versions_in_service`, and `..._seven_...`, which is expected to fail |
| `logbook::put_off::MOST_KEPT` | 2 | The running version's second baseline stays, with that of the newest that waits. Another is compared from its stage. | `versions_that_wait_do_not_crowd_out_the_baseline_of_the_one_that_runs` |
| `MOST_LOST` | 7 | Lost boats that had a release in hand come first. Other neighbours name the rest. | `a_report_names_seven_lost_boats_and_first_those_that_had_the_release` |
| `mates::MOST_STRANGERS` | 256 | The word of a boat that is no group mate is not kept. A mate's always is. | `strangers_do_not_crowd_out_a_mates_word` |
| `MOST_REPLACED` | 32 | Shore draws nobody, and alerts. | `shore_alerts_if_it_cannot_replace_the_held_canaries_with_32_boats` |
| `past::VERSIONS_REMEMBERED` | 8 | A revert to a version that the boat left over eight switches ago begins its soak again. | None |
| `MOST_WANTED`, `lists::MOST_POLLED`, `MOST_RESTARTED` | 256, 20, 8 | The longest unheard are asked first, and the rest in later lists. | None new |
| `MOST_TOSSES`, `MOST_OTHERS`, `MOST_ASKED_OTHERS` | 256, 32, 64 | An even sample is compared. Every staged boat still counts towards "healthy". | None new |
| `findings::MOST_NAMED`, `scores::MOST_SAMPLES` | 32, 64 | Lists for display are cut, and counts are whole. A restart of shore forgets shortfalls beyond 32. | None new |
| `trials::MOST_TWINS` | 4 | Further releases with one number are not judged. A rollback takes them all. | None new |
| `settings::MOST_NOTED` | 8 | A rotation notes the exclusions and labels of the voided versions in service first, then the newest. A ninth in service is lost. | None |
| `boots::KEPT`, `table::LISTS_KEPT` | 16, 64 | Not reviewed. | None new |

## A boat and its disk

| Constant | Value | When it is full |
|---|---|---|
| `install::installed::OTHER_PLACES` | 6 built versions besides the fallbacks | No further build begins until a less urgent version has been removed. The running version, the fallbacks and the factory version are never removed for room. A version that the detector may have, but never confirmed, stays only while there is room. |
| `disk.versions` (`Installed::kept`) | The fallbacks, the running one among them | The oldest is marked displaced, and is built again from the disk when only one fallback is left. |
| `install::goals::MOST_OLDER` | 128 older staged versions | A starving boat does not consider older ones as stopgaps. Its newest target is unaffected. |
| `install::goals::OVERLAP` | 2 further deltas in shore's second place | Older copies go, except those on the way to a version that boats are to run. |
| `install::search::MAX_PROXY_FETCHES` | 2 models fetched for neighbours | A further neighbour waits, and goes on asking. |
| `install::search::MAX_ADVERTS`, `MAX_ROUTES` | 64 adverts in a frame, 128 searches | Further searches of neighbours are not joined until one has lapsed. |
| `install::search::route::MAX_ASKERS` | 8 for each model | One is crowded out, and asks again. |
| `install::scrubber::MOST_DOUBTS` | 8 suspect pieces | A further one waits for its turn in a round. |
| `detector_record::MOST_EARLIER` | 8 earlier sets of commands for each track | The oldest goes. The set in force is kept apart, and withdrawn commands stay as a last resort. |
| `supervisor::MOST_PRINTED` | 256 KiB of what `health` prints | Only the end is kept. |
| `supervisor::last_line::KEPT` | 256 bytes of a failed command's last line | Only the end is kept. It is only shown. |
| `store::log::RESERVE` | 512 KiB ahead in each log, about 1,000 rollbacks and marks | On a full disk the save fails, and is tried again. The rollback is obeyed, and kept in the second place and in memory. |
| `store::second::RESERVE`, `SHORES_RESERVE` | 32 KiB (about 60 rollbacks), and 256 KiB at shore | The same. Shore keeps the last half for rollbacks alone. |
| `store::chunks::SERVED_KEPT` | 2 chunks in memory | Another is read from the disk again. |
| `store::packs::MOST_CHUNKS` | 32 chunks in a file | Another file is begun. |
| `store::memos::SECTOR` | 512 bytes for the crew's hold | It cannot be: the memo has fixed fields, of under 400 bytes. |
| The deltas in an export, for `import --stopped` | 64, as shore keeps | The preload is refused (29.60). |

These rows come from reading the code. Only the last has a new test, which uses an export with no deltas.

## The history

| Constant | Value | What happens when it is full |
|---|---|---|
| `node/journal/book.rs` `CAPACITY` | 2,048 entries | The oldest goes, sent or not. Each track's latest entry in this run is kept. Shore shows the time as `lost`, also before its first entry. |
| `node/journal/courier.rs` `unanswered` | 16 pieces | An answer to an older piece is ignored. The next piece gets another, and after a refusal only one piece is under way. |
| `node/journal/doubts.rs` | One for each track | It cannot overflow. |
| `history/chronicle.rs` `MOST_ENTRIES` | 8,192 entries in a run | The run's oldest go, and that time shows as `lost`. |
| `history/chronicle.rs` `PART_SIZE`, `history/dossier.rs` `READINGS_IN_A_PART` | 256 entries, 512 reports | Another message begins. Nothing is dropped. |
| `host/history/runs.rs` `MOST_BYTES_A_BOAT` | 8 MB | The boat's oldest runs go, down to 6 MB, and that time shows as `lost`. It is checked whenever a run grows. |
| `host/history/readings.rs` `MOST_A_DAY` | 4,320 reports of a boat's track | That day's later reports are not kept. The journal is not affected. |
| `host/history/readings.rs` `MOST_A_TRACK` | 250,000 reports of a boat's track | The oldest days go, down to about three quarters. It can be passed by 63 before that is noticed. |
| `host/history/clerks.rs` `QUEUE` | 4,096 filings for a place, and 4,096 look-ups | A filing is dropped for that place, and comes from the other place or the boat. A dropped look-up is asked again. |
| `shore/history/mod.rs` `MOST_WAITING` | 1,024 filings | A piece gets no receipt, and is sent again when shore finds that it lacks it. A report is not kept. A fetch is tried again after 30 s. |
| `shore/history/receipts.rs` `pieces` | 4 for each boat | An older piece gets no receipt. The next one's covers it. |
| `shore/history/receipts.rs` `MOST_IN_A_LIST` | 100 answers | The rest wait for the next list. |
| `shore/history/fetching.rs` `BOATS_AT_ONCE` | 4 for each other shore | The next boats wait. |
| `control/history/search.rs` `MOST_ROWS` | 200,000 spans and reports | The question is refused, and nothing is cut short. |
| `control/history/turns.rs` | 2 questions about up to four boats, and 2 about more | Further questions wait. |

## Pauses

| Constant | Value | When it is full | Test at the limit and past it |
|---|--:|---|---|
| `instructions::pauses::MOST_UNKNOWN` | 16 | Of the orders for releases that the station does not know, the lowest numbers go. Those for live releases have no bound but the releases'. | `orders_for_unknown_releases_are_bounded_and_push_out_no_other` |
| Pauses that `import` hands in at once | 1,024 | The request is refused, with a warning, and the export is imported. | None |
