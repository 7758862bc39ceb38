# 20.52: two parts of a fleet break the cap as they meet (partly fixed)

**Found by** a check of [E3](E3-two-schedules.md)'s fix.

**Seen.** With a carrier sense of twice the range, 8 seeds of 12 were over a cap of 50%, at up to 81%. In the two that were traced, one schedule's symbols took 40% of a radio's time. Another's took 41%, from a boat that this radio senses but cannot decode.

**Why [the account](../354-one-account-for-the-radio-again.md) cannot help.** Take two groups that exchange no frame, whose senders do not sense each other, and a listener of one that senses both. Every station's socket sees what it would see if the other group were not there, apart from small delays in the listener's own talk.
So each group sends as it would alone, and nothing aligns their rests. To halve every schedule would double every capped delivery, and still fail with three groups. A fix needs the radio's own measure of busy time, or a clock that all boats share.

**Fix.** A station that knows of no earlier schedule puts its rests where its host's wall clock says: see [entry 560](../560-one-account-with-a-limit-that-varies.md).

**Tests.** `a_cap_holds_between_two_schedules_that_are_sensed_before_they_are_heard` and `and_between_two_that_different_stations_began`.

**Still open.** Computers whose clocks nothing sets are as they were. `even_if_nothing_sets_their_computers_clocks` is expected to fail, and its ceiling is the spells of two schedules.
