# L1: the scrub read the page cache

**Seen.** On real ext4, a sector of the running model was zeroed under the cache. The scrub passed the model. A boat with memory to spare would have
found that only at its next boot, when it may be alone, and its delta and fallbacks may have rotted unseen too.

**Cause.** Only the log's pages were dropped before a read.

**Fix.** The scrub drops a file's pages before it reads a piece of it (`Disk::evict`). That syncs nothing, so it cannot wait for a disk whose writes hang.

**Test.** `so_the_page_cache_hides_no_corruption_until_the_next_boot`, for a model, a delta and the parity.

**Cost.** The scrub's 5 MB/s now come from the disk, as its figures always assumed. A revert or a detector's restart may find less of a model in the cache.

**Left.** Linux keeps pages that a process has mapped. A detector that maps its model runs on those sound pages, and corruption under them is found once it lets go, or at the next start.
Reading past them would find damage that the repair, which reads the cache, could not see.

**An independent check** read what the eviction does to a repair, a mapped model and a disk whose writes hang, and found nothing.
