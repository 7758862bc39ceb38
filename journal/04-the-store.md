# The store

Promise 3 is about the disk: whatever happens, a boat restarts into a verified model. Promise 2 adds that a rollback must be
remembered and obeyed on a disk that is full. docs/disk.md has the layout. Times below are single runs on a busy
32-core machine with ext4 and a warm page cache, for a 600 MB model and a 45 MB delta.

## Choices

**Plain files, not a database.** The detector needs real files anyway, and chunks are immutable and named by a manifest.
That leaves only a small set that grows, the records. An embedded database would hold those, but would need a journal's
worth of free space just when there is none, and could not run on the simulator's disk. None was measured.

**A file for each chunk: two syncs.** One file for the whole delta would need only one, but then a restart must hash
45 MB to learn what it holds. The second sync costs 10 ms a hop in `sim`, against about 330 ms of air for the smallest chunk.
On the real disk, decoding and saving 704 chunks of 64 kB took 3.2 ms each, and 4.7 ms in a second run.

**Marks go in the log of records.** A marker file needs an inode, and a full disk has none. The log's space is written
ahead as zeros. A copy is mended by appending what it lacks, which needs no space either; that can reorder entries, so marks
carry serial numbers.

**A spare symlink for each version.** A new symlink needs an inode too. A ballast file could be given up to make room, but a
build in another lane could take that room first. So each version gets its symlink when it is built, and a swap
hard-links it and renames the link over `current`.

**Builds read twice.** The first pass only finds every block, so a build that must fetch something writes no model at all.
That makes a build 18 s in `sim` instead of 12 s, after delivery and so outside the main job's number. On the real disk a
build took 1.8 s, checking a version 0.28 s and a swap 0.5 ms, in a process that peaked at 6 MB.

**One code over the whole factory model.** With one parity block for each group of 32, two unlucky flips in a group are
fatal. The same 3% as one code survives any 18 blocks. Mending 18 took 2.5 s and 67 MB.

## In the simulator

The shipped store runs on a disk in memory whose files are lists of shared buffers. Hashes, joins and codewords are
remembered by the addresses of buffers that are never freed; a decode compares every byte of every symbol with the known
codeword, and really decodes on any difference. A job runs at once and its changes are stamped with virtual times, so a kill
can go back to the middle of it. Jobs in different lanes each get the disk's full rate, which flatters a boat that builds
while it downloads.

1,000 boats on 8 threads, with no radio, each checking version 1, then decoding, re-encoding, building and swapping version 2:

| Chunks | CPU | Peak memory |
|---|---|---|
| 1 MB | 25 s | 1.5 GB |
| 64 kB | 47 s | 1.9 GB |

## Faults

Two upgrades and a rollback take 220 disk operations. At each, the test kills the boat, loses all that is unsynced, and makes
six power cuts that lose, tear and reorder it; it also fails each operation once, with an I/O error and with a full disk. Then
`current` must be whole, nothing confirmed may be missing, and the rest of the life must run. The same goes for a second cut at 1,064
points of recovery, and for cuts at the 110 steps of a mend from parity and the 67 of provisioning.

Those tests passed at once, which proved little, so each of the store's 14 syncs was removed in turn. Twelve removals were
caught. The other two showed gaps in the tests: a kill followed by a power cut, and a full disk just after the first start. With
those cases added, all 14 are caught. Thinking about the first gap also found a real bug: a mend whose last sync failed was
confirmed on the retry, because the folder looked whole, and a power cut could then bring the rotten file back.

Once, by hand, on a loop-mounted ext4 image with no free blocks or inodes: saving a chunk failed, while saving a
rollback, swapping, marking and removing all worked, and survived a shutdown without flushing.

## Not done

A copy of the log that cannot be read at a start counts as lost for that start. The scrub, and mending in place, [came later](22-rot.md).
