# A new shore sends old notifications again

**Found by** an independent check of several shores.

**How it showed.** A shore was replaced long after a recall, and sent `recalled` for that old version.

**Cause.** A new route took only its first look for history. The log was still empty then, so all that came from etcd
afterwards was news.

**Fix.** Entries from before the route's start count as history until a look finds that shore has read the shared log.
Later entries are told at once, so a new shore that is cut off still notifies.

**Tests.** `a_new_shore_takes_what_it_reads_from_the_shared_log_for_history`, in `notify/triggers.rs`.

**Cost.** None.
