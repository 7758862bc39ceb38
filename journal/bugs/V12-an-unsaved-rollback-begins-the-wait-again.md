# V12: a rollback that cannot be saved begins the wait for `stop` again

**Seen.** By an independent check of [Z18's fix](Z18-a-restart-begins-the-wait-again.md), on real daemons. The data folder was put back under a version that was rolled back, and `activate` hung.
Both logs refused every write, but other files could be written. The daemon was killed every ten seconds, and in four runs it never ran `stop`.

**Cause.** A start read the note only if its records already made it suspect the detector. Here each run heard the rollback afresh, and wrote a new note over the old.

**Fix.** Every suspicion goes on from the note, if there is one. A load that succeeds and is saved takes the notes away, even in a run that suspects nothing.

**Cost.** Each start looks for the two notes. One that could not be taken away brings a later `stop` forward, until the next boot.

**Tests.** `restarts_do_not_put_off_that_stop_if_the_rollback_cannot_be_saved` and `a_load_takes_away_the_notes_of_an_earlier_run`.

**An independent check** read the fix, with Z18's, and found no way to put off `stop`. On sound disks it comes early only after a suspicion of this boot that no load or `stop` has ended, or if neither place takes a small write in two seconds.

**A later check** ran 16 mixes of faults on real daemons, with a restart every eight seconds. Twelve ran `stop`. The other four were [V14](V14-an-unsaved-rollback-of-a-known-version.md) and [V15](V15-a-note-that-cannot-be-read.md).
