# 2.100: a sister's data folder brings her stages, and ends a hold

**Found by** an independent check of boats and upgrades.

**Seen.** A boat was given a copy of a canary's `data/`, and activated a version that no stage included it in. Another lost a confirmed hold, because its sister's had been ended.

**Cause.** Only memos named their boat. The marks of what had loaded, shore's hold and the measurements were believed wherever they lay.

**Fix.** The store knows another boat's folder by its `detectors.json`, which every run saves. It then drops the hold and the measurements, so the second place's hold answers. No version stays marked as loaded, so the boat moves to each as to a new one. The daemon, `recover` and `guard` all open the store so.

**A fix that fell short.** At first a mark stayed if a stage included this boat and no hold barred it, so that a lone boat need not start on the factory model. An independent check of that fix found three ways past it. The boat skipped its own `check`, or kept trying a version that it cannot load. It ran a release of a track whose label it never had. And a hold that a slow second place had not yet told of was broken. Each is a test that a move forward makes, and the rule had copied only two of them.

**Not taken.** To check every mark at every start would send boats back when a rotation or forgetting removes an old stage.

**Tests.** `a_sisters_data_folder_does_not_put_a_boat_in_her_stage`, `a_sisters_data_folder_does_not_pass_a_boats_own_check` and `a_sisters_data_folder_does_not_end_a_hold`.

**Cost.** One small read at each start, and such a boat starts on the factory model.

**What is left.** By the code, the boat still minds a track that its sister ran, and so loads that track's version 1. A folder on which only 0.2.0 has run names no boat, and is still believed: `nor_does_a_folder_that_names_no_boat_put_it_in_her_stage` is expected to fail. The packaged `guard` and `recover` of 0.2.0 believe any folder until the new daemon has opened it.
