# V14: a rollback that cannot be saved begins the wait again, for a version that the disk knows

**Seen.** By an independent check of [V12's fix](V12-an-unsaved-rollback-begins-the-wait-again.md), on real daemons. Both logs refused writes, `activate` hung, and the daemon was killed every ten seconds. In four runs it never ran `stop`.

**Cause.** The time was noted only for a version that the data folder never knew. For any other, the saved rollback was meant to tell the next start.

**Fix.** It is also noted for the version that a run began with, until a command of that run has succeeded.

**Test.** `rollbacks_outlive_the_data_folder::nor_the_stop_of_a_version_that_the_disk_knows`.

**Cost.** A boat that can write to neither place, and hears that rollback before its first load, runs `stop` at once and then loads its fallback.

**An independent check** saw `stop` in time under all of 16 mixes of faults, for 12 before. It found that a run which had already loaded noted nothing, so one kill still began the time again (V23).
Every revert is now noted. If that note cannot be written, the next start most likely cannot write its own either, and then runs `stop` at once. The test after that one shows it.

**V23's fix was attacked** on real daemons in 28 stories, with both logs refusing writes and `activate` hung. The daemon was killed after 1, 19 or 25 s, or every 6 s. The rollback came in a load or after another revert, or a note was junk, removed or refused.
`stop` ran within 26 s in all. In three of four more, shore died too, and the restarted boat never ran `stop`: it had saved the rollback nowhere and was alone. The note names no version, so it starts no revert.
