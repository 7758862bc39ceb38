# R1: a rolled-back version that an old data folder never knew is not stopped

**Open.**

**Seen.** The data folder was put back to before version 2, while the detector went on running 2. The boat heard the rollback of 2, and its `activate` of 1 failed.
It never ran `stop`. Status said that what it runs is not known. If `activate` works, the first load ends this, 20 s after the start at the latest.

**Cause.** What the detector may have is known only from the data folder.

**Why it is open.** Stopping the detector for any rollback of a version that the disk does not know would also stop the sound model of a boat that was merely away.
To tell the two apart, the second place would have to note each version before it is swapped in, and no swap may wait for that place. Neither was tried.

**Test.** `even_one_that_an_old_data_folder_never_knew`, which is expected to fail.
