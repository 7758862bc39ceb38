# A slow disk, disk errors and unsigned files

An independent check found all three on real daemons. The simulator could not: each of its lanes had a disk to itself, no write waited for a sync,
and nothing failed but for want of space.

## A revert takes the whole disk

One daemon on ext4, over a device that reads 30 MB/s and writes 15, with a 600 MB model and a detector that loads in 5 s. Seconds from the rollback
to the fallback being loaded, one run each:

| The boat was | Before | After |
|---|---|---|
| idle | 25.4 | 25.5 |
| half way through writing a new version | not run | 26.4 |
| at the end of writing it | 57.4 | 25.5 |
| verifying it after `check` | 44.6 | 26.1 |
| starting, and verifying the version that is rolled back | 44.6 | 25.2 |

Reading the fallback takes 20 s, so there are five to spare, and three things took more: lanes that shared the disk, a verification ahead in the
revert's own lane, and one sync of a whole model, which nothing can interrupt.

| Option | What goes wrong |
|---|---|
| Load the fallback unverified, trusting the scrub | 5 s, but it breaks promise 1. |
| The kernel's I/O priorities | Only some schedulers obey them, they do not reach write-back, and the simulator could not run them. |
| Cancel the build | It throws away up to 80 s of work on the version that may be the cure. |
| Cut every job into short ones | A build keeps an open delta and a draft between blocks, and the node would have to know of both. |
| **Pause or give up a job at its next read or write** (chosen) | The store calls back before each. The daemon blocks there, and the simulator notes the place. |

A build now syncs every 8 MiB. A new verification ends the one before it, since only the last answer ever counted. A doubted base went through the
revert's lane too, and now goes to the scrubber. The loading of a successor used to get 10 s of a revert's time, and gets 3.

Two cases cannot be met on this disk, since each needs two models read: a fallback that proves rotten, and one that is rolled back more than about
four seconds into the revert. The detector is stopped in time, and the second rollback gets its own 30 s.

The doctor reads the model with `O_DIRECT`. It gave 30.0 and 20.0 MB/s for devices set to 30 and 20, and 29.8 and 19.9 with the model in the page cache.

## An error is not rot

Two failed reads in a row condemned a model, one removed a chunk of a delta, and a log that could not be read at the start counted as empty,
rollbacks and all. But a bad sector also gives EIO, and must be mended.

| Option | What goes wrong |
|---|---|
| Only a wrong hash is rot | A boat with a bad sector under its model never starts it, and never falls back. |
| Decide by the error's number | EIO is both the bad sector and the controller that is resetting. |
| **Rot is an error that lasts, in one place, while the rest of the disk works** (chosen) | A bad sector is acted on two minutes later. |

The store's jobs still take a failed read for a miss, and look elsewhere. One wrapper remembers the failure, and turns a verdict that may rest on it
into "unreadable". A revert waits only five seconds, and the boat returns to that fallback once it reads again. Both times are guesses.

Our first way to read a log with a bad sector took a burst of errors for bad pages, and then remade the other copy from the result. The test with
errors at every step caught it. A page is now bad only if it fails again after the rest have been read.

## Unsigned files

Verification read the files that the index names, and never listed the folder. Calling a stray file damage would have needed no new rule, but a
revert would then fall past a sound fallback, and a detector that writes a cache beside its model would be stepped back every three minutes. So
strays are removed, and modes set back, where they are found. Siblings: a symlink in place of a file or a folder, the spare link that a swap
trusted, and a version that went unverified to `check` for 30 s after its build, which is now one second.

## One bad copy, and a disk that hangs at shore

**A swap first notes in the log that the detector may have the version,** and that needed both copies. So one file that could not be written kept a boat on its version for good. One copy is now enough for that
note, since a start reads both. Records and marks are still confirmed only in both. The note is lost only if the one copy cannot be written and the other then cannot be read.

**Shore did nothing while anything was on its way to its disk.** So a disk that hung held up the operator's rollback, and also the verdict on a sick release.

| Option | What goes wrong |
|---|---|
| Spread a rollback at once, as a boat does | A kill in the moment before the save loses its entry in the audit log. It comes back from the boats as signed elsewhere, and raises an alert. |
| Spread stages too | A crash could leave two at sea that are not nested. |
| **After two seconds, go on judging and let rollbacks and amendments go** (chosen) | The same false entry, but only after a disk that hung. Verdicts wait in memory meanwhile, one in five seconds at most. |

The two seconds are a guess. Whoever gave the order is still answered only after the save.
