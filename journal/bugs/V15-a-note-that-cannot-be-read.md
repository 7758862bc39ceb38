# V15: a note that cannot be read is written over

**Seen.** By an independent check of [Z18's fix](Z18-a-restart-begins-the-wait-again.md), on real daemons. Reads of both `suspicion` notes failed, and writes worked. Each start began the wait again, so `stop` never ran.

**Cause.** Any failed read was taken for a missing note.

**Fix.** A place whose note cannot be read has not taken the note. If neither has, `stop` runs at once.

**Test.** `rollbacks_outlive_the_data_folder::nor_if_the_notes_can_be_written_and_not_read`.

**Cost.** None on a sound disk.
