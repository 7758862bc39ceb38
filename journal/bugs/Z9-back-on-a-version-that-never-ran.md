# Z9: the dashboard says "Back on" a version that no boat had run

**Seen.** By an independent check of [B21's fix](B21-dashboard-follows-the-wrong-version.md), in a browser. Version 3 was recalled, and 2 was then staged by hand for the first time. The page said "Back on version 2", and had no button to roll it back.

**Cause.** `isFallback` excepts a version in a rollout, and not one that was first staged after the recall.

**Fix.** The recall that the page is sent names the versions that have been staged since. None of those is a fallback.

**Test.** `a_version_that_is_first_staged_after_a_recall_is_no_fallback`. **Cost.** None.

**An independent check** read it, also with a number that is used again, and found nothing.
