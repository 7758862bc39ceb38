# 14.150: `doctor` passes a fast radio that floods broadcasts

**Found by** a review of the manual against the code.

**Seen.** Behind a radio of 50 Mbps that repeats each broadcast, `doctor` printed `ok  flooding  no sign of it`.

**Cause.** A mesh that hides its copies shows only as one more airtime on the way to a far station. Delays of under 2 ms are dismissed as
jitter, and above 6 Mbps a whole frame takes less than that. So a test that could not fail was reported as passed.

**Fix.** If the configured or the measured airtime is under that threshold, the check says that it was not made, and names the test to use instead.
Frames that come twice, and the interfaces that are known to flood, are still reported as problems at any rate.

**What is left.** `doctor` still cannot find such flooding. We did not lower the threshold, since a busy computer delays frames by as much.

**Test.** `a_radio_that_is_too_fast_to_be_tested_for_flooding_does_not_pass`.

**Cost.** A sound radio of over 6 Mbps now gets a warning. The exit code is unchanged.
