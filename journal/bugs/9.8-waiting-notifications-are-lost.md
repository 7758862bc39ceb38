# Waiting notifications are lost in a long queue, or on a full disk

**Found by** an audit of the manual against the promises. The manual admitted both losses.

**How it showed.** Beyond 200 waiting notifications, the oldest of the commonest kind was dropped, with the boats that
it named. A restart on a full disk lost all that had been queued since the disk filled.

**Cause.** The queue had a fixed length, and its one file was in the data folder.

**Fix.** Beyond 200, only notifications with the same text are folded together, and the wait between tries grows with
the queue, so that a dead route is tried no more often in all. The file is kept in the second place too, with a
revision, and a start takes the newer one.

**What is left.** If neither disk takes a write, a restart loses the troubles that have ended meanwhile.

**Tests.** `however_many_wait_none_is_lost_that_says_something_of_its_own`, in `notify/queue.rs`, and
`the_second_place_keeps_the_queue_of_a_shore_that_restarts_on_a_failing_disk`, in `daemons`.

**Cost.** The queue of a dead route grows by a few hundred bytes for each new text. A second place that hangs delays a
route's first notification after a start, by five timed reads.
