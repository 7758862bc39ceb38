# 13.40: a clock that was mended long ago ended a hold

**Found by** an independent check of several shores.

**Seen.** The first shore to start was two hours slow. Its clock was mended, and the shores were restarted one at a
time. A later hold of an hour ended seconds after all of them restarted together.

**Cause.** The fix for [13.2](13.2-a-fast-clock-ends-every-hold.md) hands the oldest clock on for ever. We had thought
that its error did not matter. It does, since a run that starts alone takes the wall's time, and boats follow.

**Fix.** Each reading carries the sender's wall clock. When all shores are connected and no hold runs, they put a clock
that lags by over 30 seconds forward to the time that most wall clocks have reached. Holds can overlap for weeks, so a
run that starts during one also counts on from that hold's date, if that is earlier than its wall clock.

**Not chosen.** Mending at once would end the holds that run. Leaving it to the leader would let a follower date a hold
by the old clock just after the last one ended.

**Test.** `a_clock_that_was_mended_ends_no_later_hold`.

**Cost.** Mending the clock begins the trials again, and can end a holdback early, as a restart with a mended clock does
at a lone shore.

**What is left.** While the clock still lags, a shore that starts alone and lacks the hold's entry, since it was off or
has archived it, goes by its wall clock.
`a_shore_that_missed_a_hold_and_starts_first_keeps_to_a_clock_that_still_lags` is expected to fail.

**Since fixed.** [A hold is now a length of time](../410-a-hold-is-a-length-of-time.md), which replaces the rule above and closes what was left.
