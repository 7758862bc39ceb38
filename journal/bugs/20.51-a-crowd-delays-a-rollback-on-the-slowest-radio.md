# 20.51: a crowd delays a rollback on the slowest radio (partly fixed)

**Found by** a check of [U2](U2-a-capped-crowd-keeps-a-rollback.md)'s fix.

**Seen.** At 100 kbps under a cap of 0.2, the boats behind a crowd of 120 heard a rollback after up to 161 s.

**Cause.** The relay sends in the crowd's volleys, which spoil its frames. Hellos are too rare there to show it that it is the relay.

**Fix.** Where volleys are over five seconds apart, about 40 boats of a crowd of over 80 are drawn to send alone between each two. [The account](../354-one-account-for-the-radio-again.md) makes room for them. This is not done beside a schedule, or with no cap.

| Variant | Over 10 s | Over a minute | Worst |
|---|--:|--:|--:|
| Before | 23 of 40 | 12 | 161 s |
| **By lot** | **24 of 60** | **1** | **68 s** |
| Each boat that hears a different digest sends halfway | 38 of 60 | 20 | over 380 s |
| Both | 24 of 60 | 11 | 208 s |

In the last two, one stale digest set off the whole crowd, which spoilt the relay again. Other runs by lot took up to 288 s, when the relay's lot failed in every gap.

**Test.** `but_there_it_seldom_takes_a_minute`, which is also the ceiling.

**Cost.** Those frames take 5% of the air for about a minute.

**Still open.** A young crowd may not have heard the boat behind it at all, so any of the 120 may be the relay. One frame alone from each takes 1.4 s of the 2 s that the cap allows in ten, and one frame in five is lost. So no rule keeps both the cap and ten seconds there.
`even_if_it_spoils_them_on_the_slowest_channel` is expected to fail.
