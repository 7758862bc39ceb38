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
