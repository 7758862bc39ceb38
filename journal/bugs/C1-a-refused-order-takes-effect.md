# C1: an order that was refused took effect

**Seen.** After one failed sync, `stage`, `rollout` or `publish` exited 1, and shore's next restart carried it out. On a read-only disk `rollback` exited 1, and the fleet reverted.

**Cause.** The log kept an entry whose save had failed, and wrote it later. The node dropped it from memory, and called that a refusal.

**Fix.** The log says what has become of a failed save, and the order ends to match:

| The save | The order |
|---|---|
| Synced in one copy, or in the second place | Done: exit 0 |
| Provably in no file. The log forgets it | Refused: exit 1 |
| Perhaps in a file, or it is a rollback, an amendment or a pause | In force, and tried again: exit 6 |

Until a save has worked again, no other order that can be refused is written. Orders that wait behind a disk that hangs are refused after 15 to 30 s, and a
delta after two minutes. Before, they took effect whenever the disk came back, long after the command had given up. A `hold` that cannot be noted exits 6 too.

**Tests.** `an_order_ends_in_one_of_three_ways` fails each write and sync of nine orders in turn, on real daemons. `shore_signs_only_what_it_should` has the disk that hangs.

**Cost.** Exit code 6 is new. One copy of the log now confirms an order; it took both. An operator's stage whose save is cut off half way, with the second place failing too, goes
to sea unsynced, and exits 6. If shore then loses power and meets only boats that never heard it, it can sign another that is not nested in it, as after a restore.

**Tried.** Letting shore's own stages go in the same way failed `but_no_stage_leaves_before_it_is_saved`. They wait until one place has synced them.
Cancelling a doubtful entry by another was not tried: that needs the disk that has just failed.

**An independent check** tried real daemons with failing reads and `stat`s during an order and at the next start, and a disk that hung and then failed with a promotion, a pause and a
resume queued. Exit codes, status and the audit log agreed, after a restart too. Five things broke, and are mended. Nobody else has checked the mends.

- A pause that only the second place had synced was ignored if that place answered late at the next start, and the rollout went to 100%. Shore now signs no stage of its
  own until it has read that place. After 30 s it pauses the rollout, and says why.
- With an old data folder and a late second place, new entries took serial numbers that were in use, and an older `resume` undid a new `pause`. They now jump by a million.
- Such a start also cleared away the delta of a release whose manifest only the second place had. It is now kept, though shore finds it only at the start after that.
- A `hold` on a hung disk was in force, but exited 1 after five minutes. It exits 6 after ten seconds.
- A write that a full disk cut off before an entry's last zeros was taken back, and the next reserve completed it.

The tests are `a_late_second_place_undoes_no_order`, `a_hold_that_the_disk_hangs_on_exits_6` and `an_order_that_a_full_disk_cuts_off_…`. The cost is that a second place which is
dead at a start stops a rollout until someone resumes it. [P2](P2-a-stage-leaves-after-a-pause.md) was mended later.

A later check of the mends for a late second place found [W3](W3-a-new-volume-undoes-a-late-pause.md), [W4](W4-a-late-read-only-second-place-pauses.md) and [Y1](Y1-a-new-volume-undoes-a-late-rollout.md), which are mended.

**No answer is no refusal.** A station that died or fell silent on an order gave exit 1, though the order might be in force, and the dashboard answered an unsynced order with 409. The first now exits 7, which
also is new. The dashboard answers 409 only to a refusal: 507 goes with exit 6, and 504 with exit 7. The tests are `an_order_that_the_station_dies_on_is_not_called_refused` and
`the_dashboard_tells_an_unsynced_order_from_a_refused_one`.

**An independent check** failed every file call of each order, in the command and in shore, and killed shore after each. That held. Other commands, and steps after the order, did not: [O7](O7-exit-1-after-an-effect.md).
