# Bugs, and how they were found

## The first independent check

Someone who had written none of Driftnet listed its promises, built [the outside check](../verify/outside-check) and read
`node` and `store` for ways to break them. All seven bugs below came from the reading. Each was shown by a test that
failed before its fix. Random faults found none of them: each needs two rare things at once.

| Bug | Harm | Fix | Test |
|---|---|---|---|
| Two releases could share a number (`publish --out`, or a shore that lost its disk), and a rollback named one hash | `rollback 2` succeeded while boats went on running the other version 2: promise 2 | A rollback forbids every release with its number and epoch | `a_rollback_forbids_every_release_with_that_number` |
| `stage` picked between such twins by hash | It could approve a model that the operator did not mean | It refuses | `a_number_that_two_releases_share_cannot_be_staged` |
| A swap was rolled back during the 5 s pause after a fallback failed to load | The folder was cleared out while `current` still pointed at it: promise 3 | A swap ends the pause | `current_outlives_a_swap_that_is_rolled_back_while_the_detector_is_ailing` |
| One failed read during a build looked like missing blocks, and was never tried again | A boat with the whole delta waited until a restart, or for a neighbour that had built it | It looks again after 3 minutes in which nothing arrives | `a_read_that_fails_once_does_not_stop_a_build_for_good` |
| A build adopted a folder whose removal was waiting in another lane | `check` ran on nothing, and a good release was marked as failed for good | No build begins during a removal | `a_version_wanted_again_while_it_is_being_removed_is_built_again` |
| Serving a block with a rotten index file called the model damaged | A neighbour's request made a boat step back from a sound model: promise 4 | The index is made again from the folder | `a_sound_version_is_served_though_its_index_has_rotted` |
| `import` refused a parcel whose manifest the boat had heard: "does not rise" | Manifests outrun bytes, so a crew could seldom hand over a delta | A known, live release is taken | `a_boat_that_knows_the_manifest_can_still_be_handed_the_delta` |

### Every run

| Binary | Seeds | Result |
|---|---|---|
| Before the fixes | 1, 2 | All kept. But deltas outran the 2 Mbps radio, so few boats swapped while faults lasted (15 kills aimed at a swap). The check now makes each model from its base, and runs at 10 Mbps. |
| After | 1, 2 | **Failed:** one daemon in each run died of SIGHUP, and so never caught up. Both were paused by the check, and both died within 6 ms of each other, as the shell that had started the runs in the background ended. Nothing else broke. |
| After, with the shell left open and the check unchanged | 1 to 4 | All kept: 594 kills (115 aimed at a swap), 99 pauses, 171 rotten files, 76 releases, 35 rollbacks. Caught up 22 to 54 s after healing. |
| Six faults planted in it | 3 | 8 of the 12 checks broke, at least one for each fault. |

After the fixes, `any_order_keeps_the_promises` passed 500 seeds of each of its three kinds, and `no_frame_stops_a_boat`
found no panic.

## Three loops, from the same reading

The tests are in `a_failing_disk_or_detector_causes_no_loop`.

| Bug | Decision |
|---|---|
| On a read-only disk the boat verified its model and called `activate` every 5 s, for ever | The detector is told once. The disk is tried again, up to two minutes apart. `current` cannot be moved, so a detector should load the folder that it is given. |
| A fallback that no longer loads was tried every 5 s, for ever | In a revert the boat falls further, since the alternative is the forbidden version. At any other time that would break promise 4, so it keeps trying. A detector that refuses old versions condemns no new one. |
| A model that brings the computer down in `activate` was tried after every boot | Each try is marked first. From the third, it is put off for twice as long each time: at most 10 crashes in the first hour. Giving up would let three power cuts cost a boat a good release. |
| Going back from a model that did not load skipped the check of the old one, which may have rotted: promise 1 | It is verified. Found by reading, while writing `rot`. |

## The swarm

None of these lost data or ran a wrong model. Numbered tests are in `crates/lab/tests/found/`.

| Bug | Fix | Test |
|---|---|---|
| If the newest version was lost with shore's disk, boats never took the one before | A starving boat takes the best that it can get | `a_release_that_was_lost_does_not_keep_boats_from_the_one_before` |
| A canary behind relays never got a version whose delta was gone | Relays fetch the model | `relays_fetch_the_model_for_a_canary_when_its_delta_is_gone` |
| A rollback of its base, while a release was being saved, had shore remove the base: nobody could ever build it | Shore clears nothing away meanwhile | `a_base_that_is_rolled_back_while_a_release_is_handed_over_is_kept_for_it` |
| A model fetched whole crossed one hop at a time | Blocks are passed on as they come | `a_whole_model_crosses_several_hops_at_once` |
| On `channel`, a sender with a slow disk won every round, had no symbol ready in any, and so answered no pull, for ever | After three empty turns it lets turns pass | 1687 |
| On `links`, a download of a 1 MB block was given up before a slow disk had read it, and asking again made that worse | Patience grows with the chunk | 1923 |
| Four streams that nobody had kept a boat from ever asking for a fifth | The rest take turns | 907 |
| Shore took a release whose base it had cleared away, model and delta both. Every boat fetched it, and nobody could ever build it | Shore refuses it, and says to choose a newer base | 101716, `shore_refuses_a_release_whose_base_it_has_cleared_away` |
| A boat whose deltas were gone guessed which model a neighbour had, one guess in three minutes, and the right one was its sixteenth | A starving boat asks for the index of every model that would do, and fetches one that is answered | 103460 |
| On `channel`, every pong of a sounding waited in a queue, so a latency of 20 ms was taken for some 900. Each ballot then seemed early, the beat's clock leapt past the turns, and the beat kept pulls off the air for half an hour | No beat starts on a latency above 200 ms. A smaller error is still believed | 103800, which is a weak guard: it takes rare timing, and other changes had already moved it. The cause was traced in the same story with seed 7 |

Other failures were the lab's own. Each change below makes it demand less, so each is as narrow as it could be made.

| The lab | Now |
|---|---|
| Said `no_fallback` of a whole model whose manifest it had itself rotted (2067) | It allows for that |
| Said `false_delivery` when the only chunks missing were ones that it had rotted (941) | That is no lie, and no delivery |
| Rotted a model between the daemon's check and the detector's opening (3041) | The rot waits until the model is open |
| Waited for deltas that were rolled back or too old, and so rightly gone | It waits only if a neighbour has built the model |
| Demanded a revert in 30 s of a boat whose factory version it had rotted (55 to 86 s) | The checker still reports it. The swarm lets it pass, as the stated exception for a rotten model |

## Attackers

The lab's eight tactics broke no promise, but on `channel` four of them stopped delivery altogether:
[26](26-wrong-symbols.md) and [27](27-liars.md). Two points that the first check had left open are
now bounded: made-up tags filling the places for records, and replayed frames moving an address (`an_address_moves_only_once_its_boat_has_fallen_silent`).

## Fuzzing

[Eight targets](../verify/fuzz), guided by coverage, for ten minutes each.

| Target | `air` | `probe` | `statements` | `delta` | `disk` | `parcel` | `control` | `text` |
|---|---|---|---|---|---|---|---|---|
| Inputs, in millions | 2.4 | 24.6 | 1.0 | 2.7 | 0.2 | 9.2 | 0.8 | 10.7 |

| Finding | Harm | Fix | Test |
|---|---|---|---|
| False timings made a sounding run to the very end of the code, and ask for a batch of no symbols. That looked like a failed job, and was asked for again at once | A neighbour could keep a boat rereading a chunk in a tight loop | No job is made for a number past the code | `fuzz/findings/sounding-runs-off-the-code`, a seed of `air` |
| A signed manifest could name a model of no bytes, which has no blocks to count on | It needs the release key, and no boat was seen to fail on it: the panic was in the target, which assumed one block | Refused, as `publish` already does | `a_manifest_cannot_name_an_empty_model` |
| Reading past the end of a model in memory panicked | None at sea, where models are files and that is an error | It is an error | `a_recipe_that_copies_from_beyond_a_base_in_memory_gets_an_error` |

`air`'s ten clean minutes came before the defences. With them it found the first bug above in six minutes, and ran five more after the fix.

A second round added three targets, and gave `text` the nameplate and the hold's note. Ten minutes each, from the first round's seeds:

| Target | `air` | `probe` | `statements` | `delta` | `disk` | `parcel` | `control` | `text` | `reply` | `web` | `tensors` |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Inputs, in millions | 0.6 | 47.9 | 0.5 | 2.1 | 0.2 | 9.5 | 0.7 | 6.2 | 2.9 | 19.5 | 2.1 |

It found one panic: `status` did arithmetic on a release's sizes that failed for figures which no daemon sends. The targets had also
stopped compiling, twice, so CI now checks them.

## Disks, a second time

| Bug | How it was found | Fix | Test |
|---|---|---|---|
| Rot during the detector's `check` was activated (promise 1), or had a good release marked as failed | Reading | It is verified again before the answer is believed | `a_model_that_rots_during_its_check_is_neither_activated_nor_condemned` |
| A revert onto a rotten factory version took up to 86 s (promise 2) | The swarm, which had been excusing it | [Mended on the spot](22-rot.md), or the detector is stopped. The swarm now excuses only a boat that stopped in time | `a_rotten_fallback_does_not_delay_a_revert` |
| A boat that had missed 1,000 releases heard its own rollback after ten minutes | Measuring the cost of records | [It is sent first](35-a-long-history.md) | `a_boat_that_missed_it_all_hears_its_own_rollback_first` |
| One failed read, while verifying or serving a model, made a boat step back (promise 4) | Reading | Every such read is tried twice | `one_failed_read_condemns_no_model` |
| A lost `chunks/`, or one copy of the records that could not be examined, stopped every start | Reading | They are made again | `a_lost_folder_or_a_broken_copy_of_the_records_does_not_stop_a_start` |
| On `links`, beside a polluter, each lost voucher had the honest provider shunned for 20 s: 400 s for what takes 128 in peace | A new test, in which that provider is the only one | A provider that sent all that it owed is not slow. Now 159 s | `an_honest_provider_is_not_taken_for_slow_beside_a_polluter` |

The first form of the second fix also mended a model that was *running*, and never had the detector load it again. The swarm found that in its first 300 seeds.

## What a thief could sign

Found by reading, and asking of each field of a record what happens if no command chose it. Fuzzing had missed them: the first needs one
exact value under a good signature, and the next two a clash of hashes. All are fixed and have tests. The first three
were reproduced before the fix (the third only as far as two versions with one folder name); the fourth was not.

| With | The bug | Now |
|---|---|---|
| the rollout key | A rollback of number 1 under any other manifest's name was accepted, and forbade the factory version as its twin. Every boat then panicked, at every start | It is refused |
| the release key | Two manifests with one stream number take some 40,000 attempts to find. One offer then made a boat panic, on a chunk that the other release lacks | The first keeps the number |
| the release key | A folder was named by 32 bits of a hash, so a twin could be made to share the running version's folder. Seen only as a clash of names | 64 bits |
| the rollout key | A stage of NaN percent equals nothing, so shore would have begun its trial anew every second and never acted on a verdict | It is refused |

## The second independent check

The outside check learnt rollouts, holds and restored disks. Two bugs showed in the evidence of its first two runs, though
neither run ended wrongly because of them. Each test failed before its fix.

| Bug | Harm | Fix | Test |
|---|---|---|---|
| The margin against two liars counted only the canaries that shore had heard | Two of nine down and seven silent was "sick". Liars who drop the others' reports could recall a good release | Nine canaries count as nine, heard or not. With few heard, a true recall now waits for more | `two_liars_gain_nothing_by_silencing_the_other_canaries` |
| A canary that restarts has no baseline, and a shore that restarts has no other scores | Sick canaries counted as soaked and well, so a sick release could be widened | Such a score covers no soak while boats are left outside the stage | `scores_with_nothing_to_compare_them_to_never_promote` |

Not fixed:

- **One station that passes for shore swallows the reports of every boat that is nearer to it**: 15 of 30 here, for as long as it
  stayed. Shore rightly waits, but it cannot recall what it cannot see. Our first guess, replayed hellos, was wrong.
- The margin against liars still needs nine boats heard when a stage of nine or more has fewer than nine *new* boats.

| Binary | Work, seeds | Result |
|---|---|---|
| Before the fixes | by hand, 1 and 2, the check unchanged | **Failed:** it wanted every live delta, and only the newest twelve releases' are now kept. It now demands those, and that older ones are gone. Judged again, both records pass. |
| Before | rollouts, 1 and 2 | **Failed:** on `links` the false shore kept a good rollout from ending, as the documents allow, so it now leaves after 30 s. In both, a p-value's last digit differed between the log and `status`; nine places are now compared. |
| With the first form of the fixes | rollouts, 1 and 2 | All kept. But three canaries down and one other boat heard was still "sick", by a second path, which the fix now covers. Seed 2 had time for only one rollout, so a run now goes on until it has had two. |

### The lab's five allowances, and two tests, reviewed

| | As strict as the promises? |
|---|---|
| A whole model whose manifest was rotted | Yes. It needs the lab's own rot in the records, and the model's hash. |
| Rotted chunks are no false delivery | Nearly. A file that was once rotted stays excused after it is fetched again. It never counts as delivered. |
| Rot waits until the model is open | No test could ask otherwise of the moment between the hash and the opening. But it also waits out the detector's `check`, of up to five minutes, and the daemon does not hash again after that: rot there would reach the detector. |
| Waits only if a neighbour has built the model | **No.** With "any station that it can reach" in its place, 2 of the first 400 seeds (222 and 306, which keep only two deltas and one) never settle. A model whose deltas are gone does not always cross boats that have no use for it. That costs an update, never a wrong model. |
| A slow revert with a rotten factory version | It was too wide: it also excused a boat that had a sound fallback. It no longer does. |
| `a_stale_island_spreads_nothing_when_it_rejoins` | Partly. It sees a whole delta that reaches a boat outside, but not a few chunks. The scenario itself checks the 30 s and that nobody runs it. |
| `a_whole_model_crosses_several_hops_at_once` | Yes. Its limit of 350 s is well under the 525 s of air that one hop at a time needs. |

## A test that was wrong

The rig's fault test staged a release that does not load, and then waited for the farthest boat to hold it. It was written before
shore could recall such a release by itself, which in 40 of 100 simulated runs on `links` it now rightly did, so the test waited for
ever or met a rollback that it did not expect. The release is now staged once every boat has it, and is rolled back either way. The
faults, limits and assertions are the same, and the next release must now be built on a rolled-back one. 200 of 200 simulated runs pass.

The race was real, but the 40 failures were not the test's fault. A boat that had been paused shunned its only provider for 20 s, which
gave shore the time ([15](15-real-processes.md)). With that fixed the old scenario passes 200 of 200 too. The new one cannot see
such a stall, so `a_boat_that_was_paused_does_not_blame_its_provider` does.

## The first 10,000 seeds

Seeds 100,000 to 109,999, at `eb67e1a`. **They were not clean:** eight failed, and one more never ended.

| Seed | What happened | Now |
|---|---|---|
| 101716, 103460, 103800 | Never settled | Fixed: see [the swarm](#the-swarm) |
| 107044, 107179 | Never settled, or not on the right version | A beat for a needless delta kept every other stream off the air. Fixed: `beat-starves-a-newer-release`, `beat-never-falls-silent` |
| 109420 | A boat whose only model, the factory's, was rotted again and again ran nothing for 35 minutes: promise 3 | The same cause. Fixed: `beat-starves-mending` |
| 106478, 107812 | Never settled | A slow disk missed every short turn of the beat. Fixed: `slow-disk-misses-short-turns` |
| unknown | The simulator spun at one instant, in a job to encode a model's block | A block that could not be read stayed on offer while a record was being saved, so it was tried again at once. Fixed: `a_block_that_cannot_be_read_is_not_tried_again_while_a_record_is_being_saved` |

[Settled, strictly](33-strictly-settled.md) tells of those, and of these, which a stricter lab then found.

| Bug | Fix | Test |
|---|---|---|
| A model whose deltas were gone did not cross boats that had no use for it (222, 306) | A search | `model-crosses-boats-that-never-run-it` |
| A search gave up slow guides for ones that led back to it (595) | Only one that does not hear is given up | `a_nearer_guide_is_given_up_if_it_lies_or_does_not_hear_and_not_if_it_is_only_slow` |
| A captured boat that said it had the model, and sent nothing, stayed the guide for ever (140) | That one is given up too | The same, and 140 |
| Holders that all sounded at once all failed, and at once began again (11286) | A random wait after a failure | 11286, a weak guard |
| A model that had nearly arrived was given up for its deltas (10113) | What is left of each is compared | `a_model_that_has_nearly_arrived_is_not_given_up_for_its_deltas` |
| After a restart on a slow disk, mending the factory version took the revert past 30 s, and the detector was not stopped: promise 2 | It is stopped after 20 s | 50902 |
| The lab waited for a boat to obey a stage that shore had lost before anyone heard it | It drops that stage | 51187 |
| The lab, in narrowing its excuse for rot, forgot that a restored disk brings rot back | It keeps that with the snapshot | 20197 |
| The history left out a stage that a restored shore drew afresh, as a repeat of the lost one of the same size. So its boats seemed to break promise 4 (203046, 208249) | A repeat must name the same boats | 203046 and `a-lost-stage-is-drawn-again` |

An independent reading agrees: the replacement alone was less strict. The two together are as strict, and the restored test of a
rollback that travels in to shore adds to them.

## Fleets that did not settle in the last 10,000 seeds

Seeds 200,000 to 209,999, at `945d4e5`: six did not settle in time. Run on for two hours, two still had not, and four were slow.
None of the six broke a promise.

| Bug | Fix | Test |
|---|---|---|
| The newest staged version was lost with shore's disk, and a captured boat said that it had it. Boats fetch only the newest model that has been found, so two never asked for the older one that their neighbour ran (203532) | Each model that is asked for in vain brings in the next, up to three. It settles in 435 s | `only-a-liar-has-the-newest`, 203532 |

The other five, and what the next seeds found. [Backlogs](45-backlogs.md) has the figures. None broke a promise.

| Bug | Fix | Test |
|---|---|---|
| The lab counted a model as within reach after it had rotted the only manifest (206095) | Not while its station lacks a manifest that was there to rot | 206095 |
| Relays fetched last the deltas that canaries needed (205855, 209078) | The way to a staged version goes first | `base-comes-last` |
| Spare deltas kept a boat from searching for a model whose delta was lost (207322) | Only the delta that it needs next counts | `spare-deltas-hide-a-lost-one` |
| A model was cleared away, and fetched again after a rollback (205663) | It is kept during the trial | `a-base-is-fetched-again` |
| A favour went on for 150 s a hop after the asking had stopped | It ends at once | `a_favour_ends_as_soon_as_the_last_neighbour_stops_asking` |
| A guide that said it was being asked held a boat up for ever (311347) | It is doubted after idle minutes | `a_guide_that_says_for_ever_that_it_is_being_asked_is_given_up`, 311347 |
| A liar held a boat up for ever if its three newest versions were lost | It tries them all in turn | `only-a-liar-has-the-newest-four` |
| Boats changed guides whenever a relay finished, and a favour that paused was cleared away for older ones. Found by the outside check, whose 157 s of silence this may not wholly explain | A working guide is kept, and so is the last favour | `a_guide_that_is_at_work_gives_way_only_to_a_much_nearer_one`, `a_pause_in_the_asking_does_not_lose_a_favour_to_earlier_ones` |
| The fix for 205855 kept a staged release's delta past `disk.deltas`. Found when a new test passed too easily | Only deltas in demand are due | `though_an_old_release_is_still_staged_for_other_boats` |
| A beat that was sounded amid other releases ran at half speed or less (501068) | It follows the last beat | `a_backlog_keeps_the_radios_pace` |
| The swarm ran a story with attackers past shore's hour (504385) | It was the verdict's fault, and [the stories are long again](50-silence-restarts-and-doubt.md) | 504385 |

## The outside check, on the final code

Run once on d0cce66, with four fresh seeds (101 to 104, two on each radio) and both kinds of work, side by side.
**All 16 checks were kept in all eight runs:** 862 kills, 156 pauses, 251 rotten files, 71 restored or blank disks, 61 releases and
27 rollbacks by hand. Shore recalled all four sick releases at their canaries, and completed all four good ones. Each run had
settled 6 to 91 s after healing.

Rollouts are slow under these faults, since a shore that is killed forgets every report: 2 of the eight ended before the faults did.

## The check of the check, and the last run

Someone who had not made them read the changes to the outside check. Two of them had given something up.

- Comparing p-values to nine places hid a small fault of ours: `status` parsed a number and printed it with another last digit. Parsing is
  now exact, and so is the comparison.
- The false shore had been cut to 30 s. It now stays as long as the other faults.

With both put back, and after the last change to the code, all 16 checks were kept in four runs: rollouts on seeds 1 and 2, which had failed, and
by hand on fresh seeds 205 and 206. Still loose: the check does not demand that shore's verdict comes *before* its rollback, nor that a run had
both a good and a sick rollout.

## On ns-3

| Bug | Harm | Fix | Test |
|---|---|---|---|
| A delta that changes every byte is a few bytes longer than its model, so boats asked for the model's blocks too | On `channel` the two raced, and when blocks won no beat began for half a minute: 133 s for 80 on a line. No scenario had so large a delta | Blocks come first only if they save 3%. (Asking them to save half made `found/107179.toml` miss its limit) | `found/delta-as-large-as-its-model.toml` |

## Reports and the verdict under attack

Found by reading with a captured relay in mind, except where it says otherwise. [34](34-musters-and-shouts.md) has the design.

| Bug | Harm | Fix | Test |
|---|---|---|---|
| A relay or a false shore could swallow reports for good | Rollouts stalled, and sick ones were not recalled | Musters and shouts | `a_sick_release_is_recalled_past_a_false_shore` |
| A restarted shore believed replayed reports | Old news could widen a stage, or recall a good release | A report must name a muster of this start | `reports_from_before_a_restart_are_no_evidence` |
| A restarted shore excused the last sixth of a stage at once | The sick boats could be just those not yet heard again | It waits for all, or 4 minutes | `after_a_restart_shore_waits_for_the_last_few_who_may_be_the_sick_ones` |
| A fall in the last soak counted only if shore saw it during the soak | A shore that was down then only alerted | It counts whenever it is heard | `a_fall_in_the_last_soak_counts_though_shore_was_down_until_its_end` |
| Silence of the other boats was taken for health | In a storm, a relay that dropped only their alarms recalled a good release | Shore polls a dozen first | `a_relay_that_passes_on_only_the_canaries_alarms_in_a_storm_recalls_nothing` |
| The margin against two liars was kept only if a stage *added* nine boats | Two liars recalled a good release at a stage that added few | It goes by the whole cohort | `two_liars_gain_nothing_from_a_stage_that_adds_few_boats` |
| With few boats to compare with, *every* staged boat had to be down. Found by the first run against a false shore | One flatterer among nine hid a sick release in a small fleet | All but two is enough | `a_sick_release_is_recalled_past_a_false_shore` |
| With fewer than nine staged boats, shore judged by those that it had heard. Found by a rig test that failed once in a while | A liar that was heard first was "all of them", or "an island", and recalled a good release by itself | A quorum of the boats that the stage includes | `not_while_it_is_the_only_boat_that_shore_has_heard` |
| In a fleet of three, one boat's earlier score could stand in for the others' lost baselines | A liar that claimed a high one made them look down | It takes two | `whatever_it_says_and_whoever_else_is_heard` |
| Two captured canaries of three were believed | They recalled a good release | A rollout stages a fourth and a fifth | `two_liars_of_three_canaries_are_outvoted_by_fresh_ones` |
| A stage was suspect if it had even one more boat down than its share. Found by the table of verdicts | Slanderers all over the fleet held up to 8% of good rollouts | It must stand out from chance | `liars_all_over_the_fleet_do_not_hold_a_stage_that_has_a_few_more_than_its_share` |
| A rollout of a version that was staged already named its own soak. Found by the outside check | Shore waited out the stage's, and did not say so | The command warns | `a_rollout_says_so_if_a_signed_stage_keeps_another_soak` |
| Boats that always say they are down could be over their share of a stage, by chance | A good release was held at 25% for good. If all of them were in it, it was recalled as for a sick island: the first fix missed that, and its test showed it when a change of formats drew another cohort | Those down before their stage count only in Fisher's test | `boats_that_are_down_on_any_version_do_not_hold_a_rollout` |

## In traces of the beat

| Bug | Harm | Fix | Test |
|---|---|---|---|
| Two neighbours that both won a round both stopped | A round lost, and a false lesson about carrier sense | A neighbour's turn explains the backlog | `of_two_neighbours_that_won_the_one_that_goes_on_blames_no_interferer_for_its_backlog` |
| The beat's front outran a change of tempo | Islands out of step for several rounds | Three rounds' notice | `new_parameters_are_known_in_time` |
| A slow disk missed a full turn's top-ups in every round | A relay was taken for deaf | Missed slots come off the last share | `slow-disk-misses-short-turns` |
| On thin fleets one relay could send every chunk twice | 2.8 copies on a link | [Thrift](39-followings.md) | `a-relay-sends-every-chunk-twice` |

## Under attack and in weather

| Bug | Harm | Fix | Test |
|---|---|---|---|
| Rounds were sized for the conductor's neighbours | A storm over far islands cost 1.75 times, for 1.19 times the loss | [Weather](40-bad-weather.md) | `bad_weather_far_from_the_conductor_lengthens_the_rounds` |
| Boats between two senders then passed for a storm | The main job took up to 1,104 s in peace | A boat's best round counts | `only_lasting_loss_lengthens_the_rounds` |
| A boat that wanted a chunk said so only every 8 s, whoever came by. Found when its test failed after an unrelated change | A passing boat went unused for up to 18 s | A new name hastens the adverts: 3 to 6 s on ten seeds | `a_passing_boat_is_noticed_within_seconds` |
| A short turn had one voucher, sent just as a hidden polluter began its own | A chunk waited sixteen rounds for twelve symbols | A second voucher follows soon | `no_tactic_doubles_the_time_or_recalls_a_good_release` |
| Each boat forgave a liar at its own time, and one echo spreads a claim. This and the next eight were [found in traces](43-deceit.md) | Liars won some 20 rounds of 140 | Only sending restores a say, and a boat met far ahead must earn one | `boats_that_claim_everything_and_send_nothing_cost_no_rounds` |
| A greedy boat had a clean slate with every boat that had just met it | It had an island's rounds for 150 s | Earlier gains count too | `a_greedy_boat_gains_nothing_by_coming_late` |
| Anyone could draw records and inventories into the middle of a burst | Thousands of spoilt symbols | They wait for a pause | `only_a_rollback_breaks_into_a_round` |
| Pings waited behind the sounding's own symbols | A wrong latency, and a clock that kept leaping | They go on until the trips settle | `no_batch_of_a_probe_goes_among_its_pings` |
| Copies of a sender's frames passed for the kernel's echo, and the daemon dropped every frame in its own name | Backlogs, blamed on rivals | The daemon drops only what it has just sent | `only_the_first_copy_of_what_was_just_sent_is_an_echo` |
| All senders vouched at the same slots, and began short turns together | A hidden polluter stalled a boat for minutes | Random gaps, and turns of at least 40 slots | `a_hidden_polluter_gains_nothing_by_keeping_time_with_a_sender` |
| The signer of the smaller share was the first suspect, twice running | An only provider was banned for 45 and 180 s | One that outruns any polluter is credible | `a_polluter_cannot_cut_a_boat_off_from_its_only_provider` |
| A boat that had once said it lacked nothing was never seen to gain | A conductor that was still downloading seemed greedy | Such a ballot is not counted | `a_hidden_polluter_gains_nothing_by_keeping_time_with_a_sender`, a weak guard |
| An upload that began again was not vouched for again | One lost voucher held a boat up for 15 minutes, on `links` | A run that goes back is a new one | `a_lost_voucher_is_sent_again` |
| A claim withdrawn in an election's last steps set a whole crowd claiming | Two rounds lost on that island | [Patience comes back as the steps run out](42-the-floor-under-noise.md) | `a_withdrawal_in_the_last_steps_does_not_set_a_crowd_claiming` |
| Altered timings set the frame time to a quarter | Every queue full, and the beat four times as slow | A timing far below the median and the nominal is left out | `a_few_altered_timings_do_not_quicken_the_pace` |
| Air taken from the conductor counted as a slow radio | The whole fleet up to 15% slower | It is taken out of the timings | `air_that_others_take_from_the_conductor_does_not_slow_it` |

## A reader's doubts

Six doubts from a reading for style. Four were bugs that are now fixed; the first three were reproduced before the fix.

| Bug | Harm | Fix | Test |
|---|---|---|---|
| A verification that was still queued from an abandoned try could pass for the one after `check` | A model that rotted in between was activated | Only the last one asked for counts | `a_reading_from_before_the_check_ended_does_not_count_as_the_one_after_it` |
| A rotation kept the stages of versions that were recent *with* those it withdrew | A thief's 64 versions made it drop honest stages | It goes by what will stand | `withdrawn_versions_do_not_crowd_honest_stages_out_of_a_rotation` |
| A delta's lists were bounded in bytes, and a byte could take 40 in memory | With the release key: 30 MB for a recipe's steps (measured), 120 MB for a head (worked out) | At most 8,192 blocks, 16,384 files and 65,537 steps | `a_signed_delta_fills_no_memory` |
| The commands did not sync the parent folders that they made | A power cut could take the keys of boats just enrolled | Each new one is synced | `each_folder_that_a_command_makes_on_the_way_is_synced` |

**Fixed later:** shore's store kept every audit note in memory, and went through them all at each append. A verdict that wavers can write one every 5 seconds.
Old ones now [go to files](46-bounds.md): `shore_stays_bounded`.

**Not a bug:** a boat that fetches a model's blocks may turn to its deltas half way. That happens only when what is left of them has become the cheaper,
so they were arriving. It keeps the blocks, and asks for the rest again if the deltas stop for three minutes.

## From following the docs

| Bug | Harm | Fix | Test |
|---|---|---|---|
| Gossip, reports and soundings ignored the cap, and senders that sense each other added up | Up to 94% of a radio under a cap of 20% | [journal/31](31-the-cap.md) | `a_cap_leaves_air_for_others` |
| Under a cap, far boats took a slow delta for a lost one | They fetched the model, broke the cap, and some fleets never finished | The wait grows with the cap | `far_boats_wait_for_a_capped_release` |
| The dashboard's time left believed reports that had waited minutes for free air | "21 min left" when all had it, and a cut-off island was excused for as long | Only canaries count | `only_canaries_tell_the_pace` |
| A command could try to join its process group before that existed | Under an emulator, `check` and `health` failed at random | The parent makes the group too | The arm64 package's test |
| A recall counted only the boats that confirmed the recalled version | "No boat says that it still runs it", while one said that `stop` had failed | It names every boat with no confirmed model too | `a_webhook_is_called_until_it_takes_word_of_a_boat_that_could_not_revert` |
| `publish` scaled up any earlier delivery, however small | After the tutorial's 56 bytes, it foretold 51 minutes for 9 MB on loopback | Far smaller ones do not count | `a_delivery_of_a_few_bytes_foretells_no_large_one` |
| `retry` was audited under no name | Nobody could tell who gave that order | It has the caller's | `when_the_operator_orders_it` |
| `status --boats` gave a boat's share of the release before | 100% held, on a boat with no word of the newest | It is left blank | `a_boat_with_no_word_of_a_release_is_not_said_to_hold_it` |

## The third independent check

Someone who had written none of it listed the promises again. The outside check went from 16 checks to 23, and learnt to rot a model
during `check`, ruin a boat's fallbacks ahead of a rollback, change keys, make boats forget, and cap the air. It now demands a verdict *before* shore's
rollback, and both kinds of rollout. Seven of the new or changed checks were shown to fail on a doctored record. It found two bugs:

| Bug | Harm | Fix | Test |
|---|---|---|---|
| A fallback rotted after the fleet had forgotten its manifest, so no boat could relay its blocks | The boat searched for ever, and the rotten copy held a fallback's place | After three minutes it is removed, if there is a newer one | `a_rotten_fallback_that_the_fleet_has_forgotten_is_not_sought_for_ever` |
| Nothing was cleared away while the detector was busy | A boat that built along a chain of deltas meanwhile kept every model on the way: ten, where the documents allow nine | Clearing goes on during `check`, and [no build begins without a place](46-bounds.md) | `while_a_long_check_runs_and_a_chain_of_deltas_is_built`, `while_activate_hangs_and_a_chain_of_deltas_is_built` |

| Code | Work, seeds | Result |
|---|---|---|
| With the first musters | rollouts, 2 | **Failed, and the check was wrong.** A boat was killed between saving shore's own rollback and logging it, and `recover` rightly stepped back: both copies of its log had the record. The check allowed that only for an operator's rollback. It now allows it for any that had been called for, and only if the next start announces it |
| 995bb75 | by hand 301, rollouts 302, keys 305, forgetting 306 | Kept. But the operator had been waiting on the other fleet's shore, and published as few as 5 releases. It no longer waits |
| 995bb75 | forgetting 303 | **Failed:** the bug above |
| 995bb75 | capped 304 | **Failed twice, and both checks were wrong.** A radio seemed 35% busy under a cap of 30%, since frames that overlap were counted twice. And 900 s was a bad guess: 19 releases made boats fetch whole models over ten hops, which takes 1,100 to 1,500 s in `sim` with no faults. That work now has fewer releases |
| c90e1ee | capped 304, with the old load and 2,500 s | **Stopped unfinished,** 2,100 s after healing. The busiest radio was at 22%. 27 boats had caught up after 1,630 s, and the other three, whose detectors refused the newest version, were fetching older models in turn |
| 8fcf680, c90e1ee | keys 308, rollouts 309, forgetting 310, capped 312 and 313 | Kept |
| c90e1ee | forgetting 311 | **Failed, and the check was wrong:** a boat was killed while clearing away a delta that had grown old, and seemed to have lost chunks. The run's folder was then removed by mistake before it ended. Repeated with that allowed for: kept |
| 945d4e5 | 314 to 323: every work on both radios | **All kept:** 1,436 kills, 202 pauses, 483 rotten files, 236 old or blank disks, 53 models spoilt in their check, 22 boats wrecked and 7 stops, 33 changes of keys, 159 releases, 81 rollbacks by hand. Each settled 22 to 233 s after healing |
| a70a795 | by hand 332, rollouts 333 and 334, forgetting 336 | Kept |
| a70a795 | by hand 331 | **Failed:** the second bug above, during a `check` |
| a70a795 | forgetting 335 | **Failed, and the check was wrong:** two rollbacks were handed to boats that were cut off, whose disks the run then took away. It now demands every rollback that any remaining disk has seen. Judged again: kept |
| With the second fix | by hand 338, rollouts 339 and 340 | Kept |
| With the second fix | by hand 331 | **Failed:** ten models for five seconds, during an `activate` that hung. The other 22 checks were kept |

### Changes to tests, reviewed

| Change | As strict? |
|---|---|
| `disk_use_stays_bounded` is also offered a rolled-back base's delta | For the disk, yes. But it no longer showed that a boat manages without that delta. It does, three minutes later, and `a_lost_ingredient_only_delays_a_release` now says so |
| A polluter beside a boat's only provider: the limit of 120 s was dropped | **No.** It is back, and passes |
| The cap's tests got three times as long, for the sake of a new one | **No.** Only the new one does now |
| `any_order_keeps_the_promises` allowed `stop` 20 s after *any* rollback | Too wide. A rolled-back version must now have lingered that long |
| The swarm gives fleets 45 minutes, not 30, if attackers stay; and drifts slowly | Looser than its first form, and stricter than before, when attackers always left and nothing drifted. With 30 minutes, seeds 700,000 to 701,999 all passed at 995bb75. Fleets that drift apart are not drawn |
| The lab's "settled"; the swarm's excuse for a rotten factory version; the attackers | Stricter. Settled asks for old stages only within the window, as the documents now do |
| The lab drops a stage that shore lost unheard, and keeps one that it draws afresh | Yes: the history now has what was signed. The lab no longer notices, as it did by accident, two cohorts of one size. The outside check does, across kills |
| `bad_weather_far_from_the_conductor_lengthens_the_rounds`: a guessed 1.67 became 1.8 | It guards the gain, and no promise. The code before it fails, at 1.90 |
| The store's faults at every step, holds, the flood, and shore alone | Yes |

## On many machines

| Bug | Harm | Fix | Test |
|---|---|---|---|
| The rig: a host that came back with an empty disk said nothing of it | The checker would blame its boats for what they had forgotten | It records `wipe` | `a_host_that_comes_back_with_an_empty_disk_has_wiped_its_boats` |
| The rig encoded a chunk on the radio's thread, to check its first symbol | Turns began late, and `channel` took [up to 9% longer](47-what-real-processes-lost.md) | It encodes when it packs | None: it shows only as time on a wall clock |
| In a beat, a report was repeated in the pause that its receipt needed | Reports multiplied, and rounds grew by 2% | The repeat waits out that pause | `canaries_that_are_still_downloading_add_little_talk` |
| A supervisor waited only 200 ms for its command's output to be passed on | On a starved machine the detector's last line was lost, and so a revert that had happened [seemed not to have](37-many-machines.md#keeping-time-while-machines-fail) | It empties the pipe itself before it ends | `the_supervisor_passes_on_everything_before_it_ends` |
| The rig: a host that lost power while it was cut off never said `heal` | The history left its boats cut off | It says so when it reaches the hub | `a_host_that_dies_or_pauses_loses_no_history` |
| A sender gave way to the last round's symbols | Five slots of every turn were empty | Those are not counted | `a_sender_gives_no_way_to_the_last_rounds_symbols` |

## Under a cap

[31](31-the-cap.md) has the measurements. The tests are in `a_cap_leaves_air_for_others`, but for the last.

| Bug | Harm | Fix | Test |
|---|---|---|---|
| A lone pull used a seventh of the cap | A model took 1,200 to 1,600 s over ten hops | Senders share by what listeners hear | `a_whole_model_crosses_ten_hops_in_a_quarter_of_an_hour` |
| Musters and shouts ignored the cap in a crowd | 68% of a slow radio under a cap of 20% | One neighbour at a time | `a_cap_holds_while_a_crowd_on_slow_links_passes_on_musters_and_shouts` |
| On a slow radio, pulls began in the middle of a sounding | 27% for 20% | Its claim on the air lasts longer | `on_a_slow_radio_no_pull_is_answered_between_two_batches_of_a_neighbours_probe` |
| A refused model was cleared away at once | The version before was fetched whole, though it differed by a block | It stays meanwhile | `a_refused_model_is_kept_for_its_blocks_only_while_an_older_one_is_sought` |

## The fourth independent check

Someone who had written none of it listed the promises once more. The outside check went from 23 checks to 29. It now opens frames, and has
two captured boats that speak on the air. Four bugs were planted in the daemon (no hash check, no check of a stage's signature, talk under
a stolen key, and moving rolled-back deltas), and it caught each. The checks of stale islands, bans and memory were not tried in that way.

It was also made stricter. Busy air is an exact union over any ten seconds, and a frame to a cut-off neighbour costs its sender. The newest live delta may lose
only chunks that rotted. A stage must have the share and the boats that shore signed. And a thread that died had not stopped a run that was started with `&`.

| Bug | Harm | Fix | Test |
|---|---|---|---|
| A boat with a blank disk, many changes of keys behind, spent all its wants on records that it could not verify yet (keys 434) | After four minutes beside six neighbours it had no record, and so no rollback | The next amendment has places and a ration of its own | `the_next_amendment_is_not_crowded_out` |
| The first sample after a switch stood for a whole `health_every` (captured rollouts 456) | A soak ended up to one period early: 9.4 s for 10 | A sample covers no time from before the switch | `a_good_release_soaks_at_each_stage_and_reaches_every_boat` |
| Relays went on with favours that nobody asked for any more (keys 405 and forgetting 400, within their limits) | A boat that refused a version waited three minutes for each older one | A favour ends when the asking does | `a_favour_ends_as_soon_as_the_last_neighbour_stops_asking` |
| Guides changed whenever a relay finished, and a paused favour was cleared away (forgetting 430) | A model had not crossed seven hops in 285 s | A guide at work is kept. That does not explain all of the silence in that run | `a_guide_that_is_at_work_gives_way_only_to_a_much_nearer_one` |
| `rollout --soak 5s` was accepted and audited, while a signed stage kept its hour. The drill had been changed to avoid that | The operator waited, and nothing said why | The command says so | `a_rollout_says_so_if_a_signed_stage_keeps_another_soak` |

### Every run of it

Odd seeds are on `links`. A seed was repeated only on changed code, except where two people ran it at once. The seed does not fix the timing, so a later pass is weak evidence.

| Code | Kept | Failed |
|---|---|---|
| 5b97d82 | capped light 401 and 402, captured 403 and 404, keys 405, captured rollouts 406 and 407. A first start of 403 and 404 was stopped by a mistake in the check | **forgetting 400:** the check was wrong, see below |
| 5dd2a5c to b133ece | by hand 415 and 422, rollouts 416 and 425, captured 418 and 421, forgetting 419 and 426, keys 420, capped 423, captured rollouts 424 | |
| 7601480 | captured rollouts 427 | **captured 428:** open |
| 4ebdda3 | captured 432 | **forgetting 430:** above |
| 64c9b99 | captured 428 | **keys 434:** above |
| aaeeb18, b2d92a9 | keys 434 and 435, captured 436 and 440, forgetting 437 and 438 | |
| 256a6fb: every work on both radios | by hand 331 (twice) and 450, capped 304 and 451, forgetting 452 and 453, captured 454 and 455, captured rollouts 457, capped light 458 and 459, keys 460 and 461, rollouts 462 and 463 | **captured rollouts 456:** above. **capped 304,** run a second time alongside: open |
| The same, and a beat takes its tempo from the last | by hand 470, forgetting 472, keys 476 | **capped 304** and **captured 474:** open |
| 61aee1b, with the whole soak | captured rollouts 456 and 481, rollouts 482 and 483, keys 485, forgetting 486, by hand 487 and 488 | |

The last three rows had over 3,600 kills, 570 pauses, 1,000 rotten files, 630 old or blank disks, 450 releases and 220 rollbacks by hand. No daemon took more than 32 MB.
[31](31-the-cap.md#whole-models-under-a-cap) has the runs of `capped` that were made while the cap was being changed.

### Its changes to tests, reviewed

Each was read by someone who had not made it.

| Change | As strict? |
|---|---|
| The outside check no longer demands the newest live delta if shore had rightly cleared it away before rollbacks made it the newest, and no station has it (forgetting 400) | It demands less, but only what nothing promises and no boat could do. Boats do go on asking for that delta |
| The drill's thief signs before the rotation | Yes. The stolen shore had heard the rotation, and its own honest program refused to sign. A thief's would not |
| The drill expects a stolen rollout key to roll back old releases | Yes: the threat model says so |
| The drill no longer shortens a signed soak | **No:** it hid the last bug above |
| A polluter's ban is awaited where it is the only provider | Yes. Beside an honest one it may never sign for a wrong symbol, and `sim` covers that case |
| The lab does not count a model whose manifest it rotted | At first it also excused versions from after the rot. Now yes |
| The store's life has one more job; `records_stay_bounded` has a setting | Yes |
| A swarm story in which attackers stay gets no ten minutes more for a `when` (504385) | **No.** It stopped short of the hour after which shore rolled a sick release back in that seed. It is [undone](50-silence-restarts-and-doubt.md) |
| From the third check: a rollback is demanded only if some surviving disk saw it | Yes |
| From the third check: `capped` was given a lighter load | **No.** The heavy load is back with its limit, and the light one is `capped-light` |

## Two kept scenarios, once boats saved checkpoints

| Scenario | Cause | Fix | Test |
|---|---|---|---|
| 3041: a boat loaded a corrupt factory model | A checkpoint that was queued during a verification ran before the swap, and the corruption fell in that gap | No checkpoint or mark is queued during a verification | `a_checkpoint_does_not_come_between_a_verification_and_the_load` |
| 107179: not settled in 30 minutes | Until a model's blocks began to move, boats asked for spare deltas, whose schedules leave pulls a tenth of the air. The model's index alone took some 800 s | Spare deltas wait while a model that the boat needs has been found, and not asked for in vain | `spare_deltas_wait_for_a_model_that_has_been_found_unless_it_never_comes` |

With the second fix 107179 settles in 719 s. Under seeds 1 to 6 it took 559, 558, 685, 764, 1,004 and 600 s before, and 497, 687, 806, 483, 508 and 555 s after.
A boat that waits also drops what it overhears of a spare delta. One suspicion was not tested: a holder advertises only eight streams, and those in demand in
order of their numbers, so that a stream may go unadvertised while many are wanted.

## While making the protocol smaller

The audit log did not say who had ordered a retry, though it did for every other order. That showed when three ways of writing a record's entry became one.
`every_order_is_audited_under_the_name_of_whoever_gave_it` failed before the fix.

## Large crowds on links

Found by running the drawn fleets on links. [Journal 57](57-what-a-run-costs.md#two-stalls-on-links) has the figures.

| Bug | Harm | Fix | Test |
|---|---|---|---|
| Every holder in a crowd made the same boat four offers a second | The last needy boats heard nothing else, and could lack a release for good | Offers that are not taken back off | `a_latecomer_is_not_drowned_by_a_crowds_offers` |
| Among 900, calls are three minutes apart, and forgotten after one | A crowd's only relay can go unfed for over a minute | **Open.** A bound on the gap shortens the wait, but makes `a_liar_keeps_no_record_from_a_boat` fail, probably by a fault in gossip | |

## The outside check's last open faults

`capped` 304 and `captured` 428 and 474 were open for long. [65](65-boats-far-behind.md) has the runs, and [48](48-an-unkind-detector.md#what-was-left) the two bugs about the detector.

| Bug | Harm | Fix | Test |
|---|---|---|---|
| A boat far behind fetched the newest model, from which no older one can be built | Each refusal cost another model from shore | It fetches the oldest that will do | `one_model_is_enough_however_many_versions_the_detector_refuses` |
| Under a cap, a small delta's schedule slowed every pull until that delta had reached the last boat. The rule against it had been removed with the old cap | Catching up took half as long again | The rule is back | `found/far-boats-refuse-the-newest.toml` |
| A liar that said it had a model cost three minutes, at each of its neighbours and for each model | A boat waited 460 s for its second model | 40 s, and once for all models | `a_next_hop_that_has_the_model_must_send_it_soon_and_one_that_must_build_it_says_so` |
| A boat that wavered between two models began its wait afresh each time | It never gave up on a liar (311347) | The wait only pauses | `a_wait_for_a_next_hop_adds_up_though_the_asking_pauses` |
| A start took any marked version for one that the detector may have | A sound detector was stopped, at every start | The log lists what was offered | `but_a_restart_does_not_stop_a_detector_that_cannot_have_it` |
| An `activate` that alters one model | The boat changed versions twice a minute, for ever | A growing pause | `a_version_that_its_activate_alters_returns_ever_more_seldom_and_is_never_given_up` |
| A relay kept a model for others after the fleet had forgotten it (forgetting 430) | Its manifest stayed for ten minutes more | It is let go | `a_model_is_not_kept_for_others_once_the_fleet_has_forgotten_it` |

## The search for attacks

[A search](63-a-search-for-attacks.md) found that one captured boat can stop a release on a channel. That entry lists each wrong rule, and the tests are in `the_best_attacks_stay_mended`.
Signed talk mends them, and [is now always on](68-signed-talk-again.md). That entry has the attacks that later searches found, and the work turned up these too:

| Bug | Harm | Fix | Test |
|---|---|---|---|
| A signature was not charged to its frame's share of the air | A crowd's hellos took half as much again | It is | `a_difference_that_lasts_costs_a_crowd_little_air` |
| A boat learnt keys only from every fourth greeting | A passing boat was noticed too late, and one that restarted in a crowd would have been deaf for minutes | It asks for them | The simulator's test of a passing boat |
| Relays that always send together were never heard clearly by their parent, and so counted as leaves | 5% on a thin fleet | Winning a round is enough | `no_relay_on_a_thin_fleet_sends_every_chunk_twice`, by chance |
| Amid attackers, a probe overfilled the radio's queue, which dropped every request for a timing | The schedule began after 60 s, with rounds three times too long | It slows down until a timing comes | `a_probe_that_gets_no_timing_slows_down` |

## The wider swarm

[64](64-a-wider-swarm.md) has the runs, and the failures that are still open.

| Bug | Harm | Fix | Test |
|---|---|---|---|
| A crowd repeated its reports faster than the channel could carry them, and so overheard none to charge to their share (1001631) | The air stayed jammed, and a model took 30 minutes to pass the relays | A repeat leaves time for every neighbour to send | `a_crowds_reports_do_not_jam_the_air` |
| A crowd's adverts silenced its relay's, though the holder hears only the relay. Found while reading for the bug above | A pull might not begin for minutes | Only a boat as far from shore speaks for another | `though_a_crowd_behind_the_boat_says_the_same` |
| An advert took the first eight streams in demand. This was the suspicion above | The rest went unadvertised for as long as those were wanted | They are drawn by lot | `though_neighbours_go_on_wanting_more_than_fit` |
| Under a cap, a boat let every round that it won pass while it answered one slow pull (1000238) | The schedule carried next to nothing for an hour | It takes its turn | `under_a_cap_a_winner_takes_its_turn_though_it_is_answering_a_pull` |
| A removal that the disk refused was never tried again (1000577) | A delta or model stayed until the next start | It is tried again after 10 s | `found/a-removal-meets-a-read-only-disk.toml` |
| In any revert, a version that did not load was passed over. So the rollback of version 2 gave up version 3, whose detector hung after a restart (1006391) | The boat stepped back to version 1 with no order to, against promise 4 | Only a revert from a newer version falls further | `and_the_rollback_of_an_older_version_does_not_give_up_a_newer_one` |

## While giving each switch a test

Both are open.

- **Plain pull breaks a cap where radios sense from afar.** With `strategy = 'pull'`, 49 boats 0.6 apart, 250 kB, `share = 0.2` and `sense = 3`, the busiest radio was over 20% on four seeds of twelve, and at 30% on the worst. `tdma` kept the cap there. See [54](54-the-reshaping.md#a-test-for-each-switch).
- **A cached estimate creeps.** Each schedule that starts from the last one's frame time is about 0.3% slower than it. Five releases at once made 17 schedules, and the frame time went from 6,291 to 6,535 µs.

## An independent check of these fixes

The outside check ran 28 times on real daemons, at `80338d1` and `b6568a0`, with every kind of work on both radios. Two runs failed, `keys` 7112 and 7115, and the faults were the check's own.
One boat was also killed, or its disk made full or read-only, at each write of a swap and of a revert. In 300 such cases on each commit, no rolled-back model ran on and no status named a wrong version.
After the fixes below, at `3c1002f`, it passed `by-hand` 7201 and 7204, `rollouts` 7202, `keys` 7203 and `captured` 7205. We stopped `forgetting` 7206 before it had ended.

| Bug | Harm | Fix |
|---|---|---|
| A rollback that is handed in with `import` counts only once its save returns | While writes to the log hang, the rolled-back model runs on and `stop` is not called. We watched for 35 s. One that comes by radio stops it at 20 s | A boat acts on it at once: `though_it_is_handed_in_and_its_save_never_returns`. Shore [waits two seconds](49-the-disk.md#one-bad-copy-and-a-disk-that-hangs-at-shore): `a_disk_that_hangs_does_not_hold_up_the_operators_rollback` |
| Shore judged nothing while a save was under way. Found while mending the bug above | With a disk that hung, a sick release was never recalled | It goes on judging: `nor_the_recall_of_a_sick_release` |
| The return to a repaired version ignores a hold, and may now come up to a day after the damage | The model changed 52 s into a hold | It waits, if the detector has a sound version: `the_return_to_a_repaired_version_waits_for_a_hold` |
| A swap to a new version must first write both copies of the log | With one copy failing, a boat stays on its old version and runs `check` again and again. It used to go on | One is enough for that: `one_copy_of_the_log_is_enough_for_a_swap` |
| The check had the kinds of message from before the transfer became a crate | `keys` failed. And the thieves sent no vouchers, did not claim to be shore and forged no reports, so the `captured` runs of [65](65-boats-far-behind.md) were too gentle | A test holds the numbers to the vectors. 428 and 474 still pass |
| The check could look at a model as it corrupted it, and sought audit entries in a status that was older than they (331) | False failures | A lock, and a last reading of the log |
| The check stops excusing a wrecked boat when its factory version is built, a moment before `current` can move (`keys` 7115, by 9 ms) | A false failure. `current` had led nowhere since the rolled-back version was removed, and can move only after the repair | That one excuse lasts until the detector is called, and five seconds at most: `WholeModel` in `test_promises.py`. The seed was not run again |

## From measuring the forecast

| Bug | Harm | Fix | Test |
|---|---|---|---|
| The audit log's entry for a delivery ended the forecast | `status` said that nothing was left, with up to a quarter of the time to go | Only an entry from before a restart does | `for_the_last_boat_after_nine_in_ten_hold_the_release` |
| On links, a relay gave a crowd the places that a lone boat could not take at once | That boat gained at half the rate | [Those ahead are offered little](70-the-fleet-as-a-pipe.md#the-slow-boats-on-links) | `a_boat_with_one_provider_keeps_up_with_the_crowd_around_that_provider` |

## Under a cap, and in backlogs

[69](69-spells-and-guests.md) tells of these.

| Bug | Harm | Fix | Test |
|---|---|---|---|
| A beacon could move a clock by 3 ms a round, however long rests made the round | Clocks 15 ms apart, so short runs held the air a quarter longer | The allowance grows with the rests, and there are fewer, longer spells | `a_cap_holds_through_a_long_release_with_poor_clocks_and_wide_sense` |
| A sender that deferred to another went on unless a listener complained, and its listeners were jammed | 22.8% under 0.2 | A slow start | The same |
| A lease under a cap lasted 12 rounds, where it lasts 28 without | A deep fleet split into schedules with different rests: 32% under 0.2 | Rests do not count towards it | `under_a_cap_a_lease_lasts_as_many_rounds_and_no_pace_is_quicker_than_the_nominal` |
| After a power cut, each hop could begin its own schedule | 51% under 0.3 | A station first listens, for longer the further out it is | `a_cap_holds_when_the_whole_fleet_starts_again_amid_a_release` |
| Models and all deltas but one went by pull | 1000238, 1001352, 1002332, 1003102 and 700197 settled late or never | Guests | Three of those, and `a_backlog_of_a_model_and_three_deltas_rides_in_one_schedule` |

## Two false alarms from the swarm

In both, the boat kept to a stated exception, and the lab failed to see that it applied. The scenarios are in `crates/lab/tests/found`.

| Bug | Harm | Fix | Test |
|---|---|---|---|
| The swarm guessed whether an `activate` was slow to confirm from the detector's state at the load and 15 s before. What counts is its state when the command began | 4001787 was said to break promise 4. The power went 2.3 s after the load, before the answer. The guess could also excuse a command that was not slow | The stand-in says so itself: `will_confirm_late` | `a-late-answer-outlasts-its-cause.toml`, `a_swap_is_undone_only_by_a_restart_that_comes_before_a_late_answer` |
| The history called the factory version mended, though the lab had corrupted it again behind the repair's reads | 4001423 was said to break promise 2 with a sound fallback | That line is left out, if the lab struck after the boat found the damage and the model is not whole | `the-factory-version-rots-in-its-repair.toml` |
| The docs promised a repair from parity within the 30 s on any disk | In 4001423 it took 60 s: two of the model's three blocks were corrupt, on a disk that reads 312 kB/s and writes half that. The detector was stopped after 20 s | [promises.md](../docs/promises.md) gives the condition. The repair is no quicker, and reads each corrupt block more than once | |

## An independent check of signed talk and guests

The outside check ran 21 times on real daemons, 17 of them on a channel, on a busy machine. **Two runs failed**, and neither was run again. Both failed only in catching up. Under the cap of 0.3, the busiest radio was at 22.8%.

| Code | Passed | Failed |
|---|---|---|
| `0bfcb4a` | `by-hand` 8308, `keys` 8306 and 7115, `forgetting` 8312, `capped` 8302, `capped-light` 8314, `captured` 8304 and 428, `captured-rollouts` 8310 | `capped` 304 |
| `aff9983` | `rollouts` 8324, `keys` 8323 and 8326, `capped` 8320, 8321, 8330 and 8332, `captured` 8322 and 8325, `captured-rollouts` 8328 | `captured` 474 |

| Bug | Harm | Fix |
|---|---|---|
| Under a cap, a schedule that begins too slow stays so (304). Its rounds took 4.5 s, against 1.8 and 2.4 in two other runs, and it used 13% of the air against 21%. That fits a frame time at its limit of twice the nominal, though the record does not show it. Its coordinator had had a probe fail, and after that a probe is believed however slow | Nine boats still ran version 1, 900 s after healing | **Open** |
| A damaged model that never loaded on the boat can be kept, though only fallbacks are repaired (474). Most likely it was kept for a neighbour's search | `status` called it damaged for the last 440 s. The boat ran the right version, and removed that model when it was started again | **Open** |
| `publish` does not notice that its base has been rolled back while it waits for that to be built (8302) | It waited 600 s, and failed. No check minds that, and the run had only ten releases | **Open** |
| The check's thieves did not sign what they begged and garbled, and did not know of Guests | A channel would have ignored that talk | They sign, and a test holds that to the vectors. All the runs above had this |
| `found/a-slow-answer-wastes-every-turn.toml` no longer meets its bug | With the bug put back, six seeds of six pass, in the same times | A unit test now holds that rule ([F4](bugs/F4-two-tests-on-one-core.md)) |

On three real boats, one whose `records.a` could not be written moved forward twice, reverted, and kept the rollback across a restart. With shore's log hanging, boats had reverted 3.3 s after the order.
Shore was then killed, and afterwards audited that rollback as signed elsewhere. Its two seconds run from when the disk became busy, so a rollback can also leave unsaved amid any long spell of saving.

**The tests that changed since `c3f805f`.**

- Stricter: the rig's lag and `hosts_may_fail`, and the swarm's exceptions.
- As strict: the second beacon vector, and the slowdown's test in place of the backoff's. The cached estimate has another workload and the same limit. The duty cycle's gain is easier to show over 24 seeds, but two copies are now a limit on all of them.
- Looser, with cause: a dangling `current` after a wreck, whose five seconds begin again at each start, and not waiting for a rollback that every station lost. `busiest_share` leaves out captured boats, which tightens the swarm and loosens
  `a_false_schedule_does_not_break_the_cap`. That story still passes by the old measure, at 23.1%.
- Weaker: pull's check on progress is now shown only under `strategy = 'pull'`. And the test that a starved boat turns to pull went with its mechanism.

**Promised, and not tried by the outside check:** the cap with wide sense or among captured boats; a disk that fails or hangs; false schedules and claims, two thieves side by side, and a thief that signs long bursts; that `publish` answers promptly.

**After that check,** signed talk became a choice again, and a capped probe that is far too slow now counts only if the last one agreed. Its cause was inferred. Its test is `under_a_cap_a_pace_that_is_far_too_slow_must_be_found_twice`.
The outside check then passed eight runs of eight: `capped` 304 and 8402, `captured` 428 and 8404, `keys` 8406, `rollouts` 8407, `by-hand` 8408 and `forgetting` 8410. `captured` 474 and the wait in `publish` are not mended.
