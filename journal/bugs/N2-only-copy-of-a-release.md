# N2: a confirmed release died with shore's data folder

**Seen.** `publish` exited 0 with no boat in range. Shore then lost `data/`, and the release's bytes were gone for good.

**Cause.** A delta is too large for the second place, and takes minutes to spread. The command said nothing of that.

A warning came first, and saved no bytes.

**Fix.** Shore copies each delta that it keeps to its second place, and takes back whatever chunk the data folder lacks (`node/src/node/spares.rs`, `store/src/spares.rs`). The copies have a lane of their own, so no order
waits for them. `publish` and `import` wait up to 15 s for the copy, while the release is already spreading, and say whether there is one, or why not. A copy does not go when boats claim to hold the release,
since they may lie, and [V3](V3-a-shelved-delta-is-not-repaired.md) needs it later. If there is no room, deltas that boats no longer fetch make way, oldest first. A copy that would leave the records
too little room is removed, and tried again ever more seldom.

**Tests.** `a_release_that_no_boat_heard_outlives_shores_data_folder`, and `shore_keeps_spare_copies` on real daemons.

**Cost.** Shore's second place is no longer small: 540 MB for the twelve newest deltas of 45 MB, and 2.9 GB for all 64. A start reads them all, and the newest is read again every minute. `status --json` has `spared` and `spare_error`.

**What is left** is [K1](K1-shore-loses-both-places.md): a release for which the second place had no room, or which was imported on a boat, has one copy until it has spread. The command says so.

**An independent check** failed each call to either place during `publish`. The exit code stayed true. A backup left out a manifest that only the second place had: [O9](O9-a-backup-lacks-what-only-the-second-place-has.md).
