# A new shore sends old notifications again

**Found by** an independent check of several shores.

**How it showed.** A shore was replaced long after a recall, and sent `recalled` for that old version.

**Cause.** A new route took only its first look for history. The log was still empty then, so all that came from etcd
afterwards was news.

**Fix.** Entries from before the route's start count as history until a look finds that shore has read the shared log.
Later entries are told at once, so a new shore that is cut off still notifies.

**A failed attempt.** That alone passed its unit test, and the check still showed the fault. A new shore's second place is
blank, so its route was not taken for new at all, but for one that might have lost its queue. A shore that starts with no
entries is taken for new whatever its second place.

**Tests.** `a_replaced_shore_tells_nothing_of_the_past_that_it_reads_from_the_shared_log`, in `daemons`, and
`a_new_shore_takes_what_it_reads_from_the_shared_log_for_history`, in `notify/triggers.rs`.

**Cost.** None.
