# U2: under a cap, a rollback can be slow to leave a crowd (open)

**Seen.** 120 boats and their only relay all hear shore, on a channel of 1 Mbps under a cap of 0.2. On 3 seeds of 12 the boats behind the relay heard a rollback after 16 to 20 s, and in an older fleet after up to 28.
Before the fixes of [X1](X1-a-whole-crowd-repeats-a-rollback.md) and [Y2](Y2-a-crowd-on-a-slow-channel-breaks-the-cap.md) it took 2.5 s at most, and up to 60% of the air.

**Cause, as read.** The relay is as far from shore as the crowd, so it repeats the rollback by the same lot. That cap leaves ten draws in the six seconds, for 120, and they seldom fall on it.

**Test.** `and_a_rollback_soon_gets_past_its_only_relay_on_a_channel` is expected to fail.

**Tried.** A boat that heard no repeat from its neighbours further out believed in only eight rivals. Two runs of 24 were then over 10 s, for five. It did nothing in a young fleet, probably since distances come with
hellos, which are three minutes apart. **Left to try:** every boat sends it once or twice, whatever the lot. Each time would take 7% of the air among 900.
