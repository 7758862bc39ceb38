# 3.2: a daemon that root started never ran `stop` on a hung disk

**Seen.** By an independent check of upgrades, with a dead FUSE mount. The rolled-back model still ran after 110 s.

**Cause.** Root looks who owns the data folder, to become that user. That look had no limit, and came before the start's own.

**Fix.** The look has two seconds. The owner of the second place, or else of the config's folder, then stands in. The start keeps the noted deadline, and the [deputy](../261-a-deputy-keeps-the-deadline.md) covers the time before it.

**Test.** `a_start_on_a_hung_disk_keeps_the_deadline_of_the_run_before`.

**Cost.** If the data folder takes over two seconds to answer and root owns the second place, the program stays root.
