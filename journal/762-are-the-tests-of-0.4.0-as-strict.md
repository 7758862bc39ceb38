# 762. Are the tests of 0.4.0 as strict?

A fault test may be replaced only by one as strict, and a reader who did not write the change must check that. [Entry 510](510-are-the-changed-tests-as-strict.md) did so up to 9938a82a.
This entry covers the commits from there to 657fa7c5, and [its last section](#the-last-changes) goes on to a2eaedd5. The reading is model-labelled, and nothing was built or run for it.

It covers every hunk that changes or removes a line of a test, a module of unit tests, a checker, a scenario or a script of `verify/` and `.ci/`, and short additions to those. Tests that are new in this range were
compared from d883d54f on, and [entry 551](551-a-steady-ci.md#a-second-reader) has a reading of their earlier changes. The changes to `docs/drill` are the reader's own, so they have had no independent check.

**No file of tests was removed. Five changes ease a test, besides those that entry 551 lists.** Each has a row in [the table of bugs](bugs/README.md).

## Eased

| Test | What was eased | What would restore it |
|---|---|---|
| `a_small_release_passes_a_large_one_and_both_revert_at_once` | On a channel, its one seed had to finish in two minutes. Now one of five seeds may take four. | Mend [the wait behind a large release](670-a-timetable-from-shore.md#a-small-release-on-a-line). |
| Swarm seed 700000101 | It is expected to break the cap. | Mend [what is left of that breach](651-many-probes-and-a-slow-visit.md). |
| `no_order_takes_anothers_place_under_the_pointer_or_the_focus` | It waits until the notice above the buttons has gone, because the buttons move up then. A button that moves under the pointer is the kind of fault that the test is for, so the wait steps around a real one. | Keep the buttons in place when a notice goes, and remove the wait. |
| The faults of `rig_runs_real_processes` | The stage now comes after the kill. The faults strike in mid-download more surely, but no real daemon there is killed while it downloads a version that it knows to be staged for it. | Play a second story, which stages first and holds the download back until the stage has arrived. |
| `an_interface_that_is_made_anew_counts_on` | It gains an empty second after the counters restart, so traffic in that very second need no longer be counted. | Count from zero when the counters fall. The loss is at most one second's frames. |

We agree with entry 551 about the tests that it found weaker, and they are unchanged. The chief ones are the twelve tests in `known_bug`, which no longer fail when their bug is mended, two waits that
have longer limits, and the daemon tests' folders in memory. Its finding on `verify/gate` is mended: CI now fails if a heartbeat is overtaken.

## Required by a change of design

| Test | Change | Reason |
|---|---|---|
| `verify/gate` | A heartbeat may wait 250 ms, where it had 200. Order is judged as packets leave the host, and not as they arrive. | [Periods are longer](640-a-period-played-back-in-the-rest.md), and the gate answers only for its own host. |
| Three unit tests of `gate` | They follow each packet, and no longer each closure. A packet may wait behind those that an earlier word holds, but never beyond the longest hold. | The same entry. |
| `with_no_cap_and_on_links_there_is_always_room` | Its half about links gives way to a test that they are charged in each direction. | [One account for every radio](560-one-account-with-a-limit-that-varies.md). |
| `after_a_narrow_stage_the_tracks_boats_count_…` | Its successor has the all-clear wait for every boat. | [The other hull may have any name](520-heirs-holds-and-spreading-doubts.md). |
| A unit test of `sightings`, and the vector `other_traffic` | Loads are told in whole percents, and the message has more fields. | No release has had that message. |
| `mistakes_are_named_with_their_place` | Gates and further radios are no longer refused, and nine other mistakes are. | Those features now exist. |

## Stricter

Five tests that were expected to fail must now pass: `and_if_it_comes_by_the_clock`, `few_good_releases_are_recalled_in_a_fleet_with_a_past`, `as_it_lists_a_new_stage_amid_a_rollback_on_the_slowest_channel`,
`a_boat_with_no_cap_is_fed_by_a_capped_relay` and `a_cap_holds_between_two_schedules_that_are_sensed_before_they_are_heard`. So must swarm seeds 3200003031 and 3000000034. The simulator's checker has three more
properties, and the fuzz targets have more seeds.

## As strict, though they look eased

| Test | Why it is as strict |
|---|---|
| Two tests of caps, whose `limit` went from 8 minutes to 12 and 15 | That only ends the run. The bounds on the share and on the time are the same. |
| `an_entry_names_a_version_only_if_it_is_about_one` | It asks of the track's own entries what it asked of everything above them, which depended on an order that nothing promises. |
| `no_older_base_is_advised_once_the_fitted_weights_are_published` | It waits for shore to build the base, and then demands no warning at all, as before. |
| `a_boat_that_confirmed_a_hold_takes_nothing_new` | It now skips holds that are given aboard, which only the new workloads give. |
| The outside check's power cut | It now kills the daemon's deputy too, as a real one would. |
| `assert_a_replacement_shore_pages_after` | Its three older stories have one more published version. The assertion is the same. |

One new gap: `store_survives_a_fault_at_every_step` counts any `SaveJournal` as kept, so it says nothing about a boat's history.

## Switches that are off by default

Each must say in the code what it gains, why it is off, when to turn it on, and its journal entry. `signed_talk` did. Stepping back, the rule of two people and the gate did not, and now do.

## The last changes

From 657fa7c5 to a2eaedd5, no test was removed, newly ignored or newly expected to fail, and no switch was added that is off by default.

| Test | Finding |
|---|---|
| `nothing_crashes_or_takes_a_shore_for_a_stranger`, in the outside check | Narrowly eased. A launcher's exit is excused for up to a second after the check killed its daemon. The check looks only once a second, so the old bound was finer than it could measure. The exit must still be by SIGKILL, and a new test draws both lines. It hides no known fault, so it has no row among the bugs. |
| `verify/outside-check/ten.py` | Its workload is lighter. It plays `captured` in place of `captured-rollouts`, and three minutes of faults in `upgrades` in place of five. The checks are the same, and `run.py` still has both in full, but a pass of the ten says less about rollouts among captured boats. |
| `but_it_recalls_that_release_if_its_only_canary_is_sick` | Stricter. Its plan has a further stage, without which it passed even with no fix. |
| Two tests of real daemons | Each has one more assertion or case. |
| The fuzz targets | As strict. Seeds that panicked are mended, and `control` reads its calls from one stream. |
