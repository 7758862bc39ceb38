# 2.100: a sister's data folder brings her stages, and ends a hold

**Found by** an independent check of boats and upgrades.

**Seen.** A boat was given a copy of a canary's `data/`, and activated a version that no stage included it in. Another lost a confirmed hold, because its sister's had been ended.

**Cause.** Only memos named their boat. The marks of what had loaded, shore's hold and the measurements were believed wherever they lay.

**Fix.** The store knows another boat's folder by its `detectors.json`, which every run saves. It then drops the hold and the measurements, so the second place's hold answers. A version stays marked as loaded only if a stage includes this boat, and none of its holds keeps it on an older one. The daemon, `recover` and `guard` all open the store so.

**Not taken.** To drop every mark would leave a lone boat on the factory model beside a version that is staged for all. To check every mark at every start would send boats back when a rotation or forgetting removes an old stage.

**Tests.** `a_sisters_data_folder_does_not_put_a_boat_in_her_stage` and `a_sisters_data_folder_does_not_end_a_hold`.

**Cost.** One small read at each start. A folder on which only 0.2.0 has run names no boat, and is still believed. The packaged `guard` and `recover` of 0.2.0 believe any folder until the new daemon has opened it.
