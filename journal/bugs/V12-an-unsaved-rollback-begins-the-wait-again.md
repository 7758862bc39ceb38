# V12: a rollback that cannot be saved begins the wait for `stop` again (open)

**Seen.** By an independent check of [Z18's fix](Z18-a-restart-begins-the-wait-again.md), on real daemons. The data folder was put back under a version that was rolled back, and `activate` hung.
Both logs refused every write, but other files could be written. The daemon was killed every ten seconds, and in four runs it never ran `stop`.

**Cause.** A start reads the note only if its records already make it suspect the detector. Here each run heard the rollback afresh, and wrote a new note over the old.

**Not tried.** To read the note at every suspicion. One that was left earlier in the same boot would then bring a needless `stop`.

**Test**, expected to fail: `restarts_do_not_put_off_that_stop_if_the_rollback_cannot_be_saved`.
