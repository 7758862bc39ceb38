# 17.56: a recorded beacon draws a boat into a false schedule (open)

**Found by** a review of signed talk.

**Cause.** A signature on talk has no time in it, and boats share no clock. The false schedule ends with its lease.

**Why it stays.** [U1](U1-a-replayed-schedule.md) has the attempt that failed. Nothing new was tried.

**Test.** `with_signed_talk_a_recording_of_shores_beacon_is_not_believed` is expected to fail.
