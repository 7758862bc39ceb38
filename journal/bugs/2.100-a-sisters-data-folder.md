# 2.100: a sister's data folder brings her stages, and ends a hold

**Found by** an independent check of boats and upgrades.

**Seen.** A boat was given a copy of a canary's `data/`, and activated a version that no stage included it in. Another lost a confirmed hold, because its sister's had been ended.

**Cause.** Only memos named their boat. The marks of what had loaded, shore's hold and the measurements were believed wherever they lay.

**Fix.** The store knows another boat's folder by its `detectors.json`, which every run saves. It then drops the hold and the measurements, so the second place's hold answers. No version stays marked as loaded, so the boat moves to each as to a new one. The daemon, `recover` and `guard` all open the store so.

**A fix that fell short.** At first a mark stayed if a stage included this boat and no hold barred it, so that a lone boat need not start on the factory model. An independent check of that fix found three ways past it. The boat skipped its own `check`, or kept trying a version that it cannot load. It ran a release of a track whose label it never had. And a hold that a slow second place had not yet told of was broken. Each is a test that a move forward makes, and the rule had copied only two of them.

**Not taken.** To check every mark at every start would send boats back when a rotation or forgetting removes an old stage.

**Her tracks: an attempt that failed.** The boat takes any track that the sister has run for one of its own, and loads its version 1.
For a while the store took back every offer of a track that the boat's labels rule out, trusting that a boat which had really run the
track would mind it by its own record in the second place. An independent check of the fixes enrolled a boat again under a new name,
without its label. That record then bears the old number in both places, and counts as absent. So the boat only relayed the track, and
its detector kept a rolled-back version for good. That is worse than the old bug, and the attempt was undone.

**A sister on 0.2.0.** That version writes no name, so her folder looks like the boat's own on the day of its upgrade. The signed
stages can still tell: in a folder with no name, a version loses its mark if it has stages and none includes this boat.
An independent check of the fixes found that this sent a boat back to version 1 on its own data, on the day of its upgrade, since a
rotation had voided its stage and kept a narrower one. The rule now holds only in a fleet that has had no rotation.

**Tests.** `a_sisters_data_folder_does_not_put_a_boat_in_her_stage`, `a_sisters_data_folder_does_not_pass_a_boats_own_check`,
`a_sisters_data_folder_does_not_end_a_hold`, `nor_does_a_folder_that_names_no_boat_put_it_in_her_stage`,
`a_boat_that_is_enrolled_again_without_the_label_still_heeds_a_rollback` and
`a_boats_own_folder_with_no_name_keeps_a_version_whose_stage_a_rotation_has_voided`.

**The last fix.** [The service record](../422-the-service-record.md) replaced all of these rules. `a_sisters_data_folder_does_not_bring_her_track`,
`nor_does_such_a_folder_pass_its_check` and `nor_does_a_sisters_folder_with_no_name_bring_her_stage_after_a_rotation` now pass.

**What is left.** A folder from 0.2.0 is believed by a boat that has no record yet. The packaged `guard` and `recover` of 0.2.0 believe any folder until
the new daemon has opened it.
