# Z32: a boat with both places empty never starts

**Seen.** By an independent check, on real daemons. With its keys whole and shore in range, the boat stopped its detector and exited: "no readable charter". The recorder empties only `data/`.

**Cause.** The rest of [A20](A20-empty-data-folder.md). The charter is only in the two places, and by default they share a disk. A shore takes no charter from its second place, so it does not start on an empty `data/`.

**Fix.** `enrol` writes the charter to `identity/` too, and the boat takes it from there if neither place has one. Shore is as it was: it refuses to start, and says to restore a backup, since no boat could give it its past releases.

**Test.** `a_boat_needs_little_to_start::and_with_both_places_empty`.

**Cost.** One more file in `identity/`. A boat that was enrolled earlier lacks it, and can be given the one in any `second/`.

**An independent check** found that a boat which was enrolled after a rotation of the root still did not start (V22): its licence had to bear the charter out, and that needs the amendments. The identity's own charter now needs no such proof.
Test: `a_boat_enrolled_after_a_rotation_starts_with_both_places_empty`.

**A later check** emptied both places of two real boats, after a rotation and a revocation. One had been enrolled since. Both caught up, and neither ran the version that had been rolled back meanwhile.

**Shore.** It now starts as a boat does, from the charter in its second place. The second place may be behind, so shore counts as [restored](C9-restored-shore-answers.md).
It notes that before it writes the charter, so no kill can lose the note. It can roll back at once. It takes its deltas from the second place, and the factory model from a boat.

An empty folder may be a mount point. So shore refuses it while its last data folder is still there, as in [G4](G4-a-mount-point-becomes-the-data-folder.md). If a disk is mounted over its folder, it ends, and is started on that disk.

**A boat that an older program enrolled.** The units do not let the daemon write in `identity/`. So if that has no charter, the daemon keeps one beside the config.

**Tests.** In `a_boat_needs_little_to_start`, these failed before: `so_does_shore_with_an_empty_data_folder`, `it_then_rolls_back_alone_and_publishes_once_it_has_met_a_boat`,
`wherever_that_start_is_killed_shore_knows_that_it_may_be_behind` and `so_does_one_that_was_enrolled_earlier_and_has_run_since`. Two more cover the mount point.
The kills found one more fault, which boats had too: a draft of the charter that was left behind failed the next start. Drafts are now cleared first.

**Cost.** A shore that starts before its disk is mounted used to fail until it was. Now it counts as restored, which pauses its rollout. For a tenth of a second after the mount, and while it ends, a save can overwrite entries in
that disk's log, which must then come from the second place. Shore fetches 600 MB by air before it can build, so a backup is still faster.

**An attempt that failed (V35).** Shore at first also started with both places empty, from a charter in `identity/`. An independent check started it before either disk was mounted. It confirmed a rollback, the disks came, and the version was live again.
Two empty places and two mount points look the same, so that was undone: a lost rollback is worse than no start.
Shore still started if an earlier run had filled the folder under the second place's mount point, and could then hide an order. It now [notes where its disks are](../341-where-shores-disks-are.md), which mends both.

**What is also left.** A boat that an older program enrolled, and that lost both places before this program ever ran there. Nothing on it then has the root's key, and no message carries a charter.
A new message could, with the licence as its proof. That was not built, since one copied file does the same. `even_if_an_older_program_enrolled_it` is expected to fail.

**An independent check** emptied a real shore's `data/`. It refused to publish until it had met a boat, refused a used number, and then brought a new release to that boat. Six rollbacks that raced the mounting of its disk were all kept.
