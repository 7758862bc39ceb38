# 16.23: a full second place saves only a few recalls

**Found by** the project, which listed it as a limit.

**Seen.** With `data/` dead and `second/` full, shore saved two or three recalls. Later ones went out, but a restart could lose them.

**Cause.** The reserve of 32 kB was sized for a boat's rollbacks. At shore, manifests and audit entries used it too.

**Fix.** Shore's reserve is 256 kB. The file grows before an entry is written, and if it cannot, the last 128 kB take only
rollbacks and the root's records. That is about 250 rollbacks. A larger reserve alone would not do, since entries can use up
any reserve long before `data/` dies. A rollback that is saved without its entry is entered again at the next start, with no name.

**Test.** `a_full_second_place_takes_rollbacks`.

**Cost.** Shore's `second/records` is up to half a megabyte larger, and each save reads it. A rollback whose entry did not fit is
reported as unsaved, though the record is there.
