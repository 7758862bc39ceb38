# 4.20: a missing program got the new version blamed

**Seen.** By an independent check of the boat. `activate` exited with 127 for version 2, and in the same second for version 1. Shore recalled version 2.

**Cause.** The old version is the control for a failure, but only its refusal counted as a detector that is down. An `activate` that could not be run did not.

**Fix.** Either counts, so the new version is tried again once the old one has loaded.

**Test.** `and_not_if_that_versions_activate_could_not_be_run_either`.

**Cost.** None.
