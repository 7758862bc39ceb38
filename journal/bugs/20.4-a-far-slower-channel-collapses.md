# 20.4: a channel that is far slower than its `rate` collapses (open)

**Found by** the outside check, whose starved relay delayed frames by over a minute ([233](../233-the-relay-was-starved.md)).

**Traced** in the simulator, with five boats over three hops, and one seed for each figure. Delay alone stalls nothing. Beyond 0.8 s no schedule starts, and pulls do the work.

| Latency at 2 Mbps | 20 ms | 0.7 s | 0.9 s | 2 s | 5 s | 15 s | 40 s |
|---|--:|--:|--:|--:|--:|--:|--:|
| Seconds for 5 MB | 99 | 167 | 395 | 420 | 542 | 721 | 1,638 |

Since [entry 721](../721-frames-that-take-seconds.md), a schedule starts at up to 3 s, and these boats take about 155 s at 0.9 s and 205 s at 2 s.

What stalls is a radio that carries far less than the stations are told.

| True rate, where the config says 4 Mbps | Delta | Result |
|---|---|---|
| 200 kbps | 1 MB | 330 s |
| 60 kbps | 1 MB | 2,414 s |
| 30 kbps | 500 kB | Three boats of five ran it after three hours |
| 15 kbps | 500 kB | None did |

With the true rate in the config, the same 500 kB cross at 30 kbps in 921 s.

**Cause.** Every share of the air is worked out from the configured rate. In the first hour at 30 kbps, shore sent 35,690 symbols, which is four times what the channel carries,
and 95,000 messages, during 57 probes that all failed. Its neighbours heard under 450 symbols each. Each boat pleaded every two seconds.

**No fix was attempted.** Pulls, probes, the floor and gossip all add to the load, so a station would have to learn the true rate and scale every share by it, in a way that a liar
cannot use to slow the fleet.

Since [entry 920](../920-the-true-rate.md), a station that sends in spells does scale its shares, by up to 32 times. On a silent channel it still does not, but three
probes in a row that find the radio over 3.5 times too slow raise the alert `slow_radio`. That was not tried at these rates.

**Test.** `and_one_that_is_two_hundred_times_slower` is expected to fail, and `or_forty_times` is its ceiling.
