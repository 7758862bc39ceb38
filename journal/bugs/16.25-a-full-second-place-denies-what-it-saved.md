# 16.25: a full second place denies a rollback that it has saved

**Found by** an independent check of shore's two places. The fix of [16.20](16.20-one-disk-confirms-an-order.md) brought it out.

**Seen.** With `second/` full and shore restarted, `rollback` exited with 6 and said "only in the data folder". The second
place had the rollback.

**Cause.** A process trusts only what it has written itself, so its first save replaces the file. On a full disk that failed.
The new entries went into the reserve, but the save returned the first error, and so did every later one.

**Fix.** If there is no room for a new file, the store appends, writes the old entries over themselves, and syncs the file and
its folder. The save then succeeds. If a removal or a hold must still wait for room, the store says that only those are
lacking, so the order is confirmed while `status` shows the error. To return the append's result would have been shorter, but
it would confirm a repeated order whose entry is only in the page cache.

**Tests.** `a_rollback_that_a_full_second_place_takes_after_a_restart_exits_0` and
`and_says_what_it_has_saved_though_it_cannot_be_written_anew`.

**Cost.** On a full disk, each start writes the file once in place. The bytes are the same, but a card that spoils a sector in
a power cut could lose that sector's entries, which `data/` then restores.

**What is left.** Once an audit entry does not fit, a rollback still exits with 6 though its record is there, as
[16.23](16.23-entries-use-up-the-rollbacks-room.md) says.
