# C25: a tuning value that was accepted aborted every station

**Seen.** With `tdma.loudest_voice = 0.5` the doctor said `ok`, and every daemon aborted within seconds of each start.

**Cause.** It is the upper bound of a `clamp` whose lower bound is 1, and the config allowed a hundredth of the default. No other key is used so.

**Fix.** The config refuses a value under 1, which would give a relay less of a say than a usual boat.

**Test.** `a_wrong_table_is_refused_with_its_reason`. **Cost.** None.

**An independent check** ran a small fleet in virtual time with each of the 85 tuned numbers at both ends of what is accepted. None aborted or hung. The test fails without the fix.
