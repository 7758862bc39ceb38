# 20.54: a few random fleets break the cap (fixed)

**Found by** the swarm. We listed the frames in each story's worst ten seconds.

| Story | Cap | Before | What filled the air | Now |
|---|--:|--:|---|---|
| 30139882 | 40% | 73% | Some twenty boats answering pulls | 33% at most, on 3 dice |
| 30139764 | 20% | Over | Not traced. It is a crowd on links. | 13%, on one |
| 3100004468 | 40% | 37% | It no longer showed. | 34% at most, on 8 |
| 3700001323 | 50% | 58% | Not traced. It has a sense of 2, like [20.52](20.52-two-parts-of-a-fleet-break-the-cap.md). | 52% on one of 16 |
| 3200003031 | 20% | 20.4% on one of 6 | Three or four holders probing at once | 22% and 24% on two of 8 |

**Fixes.** Pulls and reports give way in [one account](../354-one-account-for-the-radio-again.md). A wary fleet's pings were also paced as if they were unsigned, and took 8% of the air with their answers. They now take under 3%, which
`under_a_cap_signed_pings_are_further_apart` tests. Such a probe's pings take 2.4 times as long.

The batches of four probes still took 20% of the air by themselves. A batch now gives way in the account, and [entry 560](../560-one-account-with-a-limit-that-varies.md) has the figures.

**Tests.** `where_several_holders_probe_at_once` and `a_probe_slows_down_while_the_account_has_no_room_but_still_ends`.
