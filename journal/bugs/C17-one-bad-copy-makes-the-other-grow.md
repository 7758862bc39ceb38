# C17: while one copy of the log failed, the other grew by 380 MB a day

**Cause.** A save that failed was tried again every ten seconds, and each try appended all its records to the sound copy again.

**Fix.** The log queues only entries that are new to it. The copy that failed remembers what it lacks.

**Test.** `the_log_outlasts_its_disk::while_one_copy_fails_the_other_gets_each_record_once`.

**Cost.** None.

**An independent check** failed every sync of one copy through a release, 50 s and a restart, on a real daemon. The other gained no entry twice. It held.
