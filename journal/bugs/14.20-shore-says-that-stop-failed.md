# 14.20: a repaired shore said for ever that `stop` had failed

**Seen.** By an independent check of recorded histories. After shore had lost its `data/`, it logged `stop_failed` every minute, and took 36 s to end.

**Cause.** Shore counted its factory version as one that a detector may have. Its damage armed the watchdog, which no command at shore can disarm.

**Fix.** Shore begins with nothing that a detector may have.

**Test.** `shore_has_no_detector_to_stop_when_its_model_is_damaged`.

**Cost.** None.
