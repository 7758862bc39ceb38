# F7: a boat's trouble went untold while a notification hung

**Seen.** [The journal](../60-running-unattended.md) had it as a known gap. A try hung, a boat was without a model for a while, and nobody was ever told.

**Cause.** One thread both looked at the fleet and sent, and a boat's trouble is found only by looking.

**Fix.** A route goes on looking while it sends.

**Test.** `trouble_that_comes_and_goes_while_a_try_hangs_is_told`. **Cost.** A thread for each try.

**An independent check** read the fix for its edges, and found nothing. It ran only the tests that there were.
