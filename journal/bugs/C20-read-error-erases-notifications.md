# C20: one read error erased the unsent notifications

**How it showed.** A recall was queued while the link was down. After one EIO at the next start, an empty queue was written over it, and nobody was ever told.

**Cause.** Any error was taken for a route that is new, to which the audit log is history.

**Fix.** Only a missing file makes a route new. Otherwise the file is read five times, and if that fails, all in the recent audit log is told again, under the same ids.
A sibling: a save of the queue that hung kept it from being sent. Saving now has its own thread.

**Tests.** `an_unsent_notification_outlasts_read_errors` and `a_queue_that_cannot_be_saved_is_still_sent`.

**Cost.** A queue that stays unreadable repeats old notifications.

**An independent check** restarted shore with a recall queued, and the file's reads hung, the file cut short, the file empty, and a second kill while its reads failed. The recall was told each time, within about 15 s. It held.
