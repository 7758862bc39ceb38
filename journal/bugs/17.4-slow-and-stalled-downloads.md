# 17.4: a stalled download keeps its turn for ever, and a slow one is cut off

**Seen.** By a second independent check of the clients. Four frozen clients shut a token out of publishing, and a steady
8 kB/s timed out.

**Cause.** Giving up meant sending an error down the same full channel, with no limit. And each piece of 256 KiB had to
leave within 30 s.

**Fix.** The room for the error is reserved at the start, and a piece has 32 KiB.

**Test.** `a_reader_that_has_stalled_is_given_up` and `a_slow_and_steady_reader_is_not`.

**Cost.** None.
