# 12.11: a repeated publish skips the second copy

**Found by** an independent check of several shores.

**Seen.** `publish` exited 8, since no other shore could save the delta. Run again, it exited 0.

**Cause.** Only a new manifest waited for its copy.

**Fix.** The daemon waits for the copy at the end of any upload of one live release.

**Tests.** `a_repeated_publish_waits_for_the_second_copy_as_the_first_did`.

**Cost.** The repeat takes as long to fail as the first run.
