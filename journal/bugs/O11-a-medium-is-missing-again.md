# O11: a medium that is missing for the second time undoes a pause

**Seen.** By an independent check of [Z1's fix](Z1-a-missing-medium-counts-as-empty.md), on real daemons. Shore had once started with nothing mounted on `second/`. Later, only the medium synced a pause, and shore again started without it. It staged the version to 100%.

**Cause.** The first time, shore filled the folder underneath, which was then no longer blank.

**Fix.** Shore notes in `data/last-second` when the place in use was given its charter, and looks again every second. A place with another time counts as blank.

**Test.** `a_late_second_place_undoes_no_order::nor_when_that_happens_for_the_second_time`.

**Cost.** A thread and a file at shore. A rollout needs `resume` after the place was exchanged while shore was down, or copied without its times.

**What no start can know.** A data folder that has taken no write since the medium came back still names the folder underneath. Both are then just as an earlier run left them, as in
[K1](K1-shore-loses-both-places.md). So a pause that had exited 0 was undone.

**Second fix.** The shore that takes the order can know. An order or a bundle is confirmed only if the data folder has synced it, or names the second place that has.
Otherwise it is in force, and exits 6: a restart may undo it. Shore looks at the place as it answers, so a medium that was mounted a moment ago counts as another.

**Tests.** `even_if_the_data_folder_took_no_write_…` demanded both exit 0 and a lasting pause, which nothing can give. It now demands a lasting pause of any exit but 6. So does the next, for a medium that is mounted while shore runs.
Both stories exited 0 before. `a_place_that_was_noted_confirms_a_pause_…` guards the other side.

**Cost.** Such an order takes 8 s to exit 6, even if the medium then stays. On sound disks it may wait half a second, just after the place was exchanged.
The pause is still lost if shore starts without the medium, as any order that exited 6 may be. One that was confirmed is also lost if the data folder is put back *and* the medium is missing, which is K1.

**Not chosen.** To pause whenever the place lacks an entry of the data folder's: so does one that is read-only, or was a moment behind at a crash.

**An independent check** found that an error or an early death hid the change: [V4](V4-the-note-of-the-second-place.md). By reading, only a new charter changes the time, so no start after the first pauses for it.

**An independent check** found that the second fix at first covered only a pause and a new rollout. A rollback that no boat had heard exited 0, and was lost (V24). `nor_is_a_confirmed_rollback_undone` failed before.

**It then attacked that mend.** `rollback` and `pause` exit 6 on real daemons whether the data folder fails or hangs, on all writes or only on syncs.
