# Z21: a station does not start while all writes to its disk hang

**Seen.** By an independent check of [P1's fix](P1-no-start-while-syncs-hang.md), on a frozen ext4. In the recorder's runs with `--starts`, all 26 such starts of boats and shore hung until the thaw, for up to 41 s.
In run 6035 that made a revert late. The rolled-back model was stopped in time.

**Cause.** `Lock::take` sets the lock's mode at every start, outside P1's limit. P1's tests hang only syncs. With that call skipped, a boat started on the frozen disk in 2 s.

**Fix.** The mode is set only if it is wrong, and that has two seconds.

**Cost.** None.

**Test.** `commands_need_no_data_disk::a_start_leaves_its_lock_alone_since_a_write_there_could_hang_without_limit`.
