# Who feeds a relay, and with what

**The problem.** The lone link out of a crowd carried symbols for only 52 to 57% of the time, since its provider also served the crowd. Everything behind it ran at that rate. The figures are from
[the harness](132-standing-feeds.md), for 20 MB on one seed.

A boat now says, with its needs, how many others are feeding it. Its *lag* is the count of the provider's chunks that it lacks, times four if nobody else feeds it, and falling to times one with three others.
Lag decides who holds a provider's places, and how its symbols in flight are shared out.

| Option | Bay | Cove | Neck | Outposts, 200 | |
|---|--:|--:|--:|--:|---|
| Lag as a plain count | 159 | 137 | 181 | 163 | |
| Weighted by the other feeds | 154 | 136 | 159 | 161 | Kept |
| And doubled for boats further out | 171 | 135 | 162 | 158 | |
| And halved for them | 162 | 140 | 161 | 164 | |
| And doubled for boats nearer to shore | 153 | 136 | 159 | 161 | Within the noise |

Each of these was switched off alone, in the final design:

| Without | Bay | Cove | Neck |
|---|--:|--:|--:|
| Nothing | 161 | 138 | 165 |
| A penalty for chunks that the provider has sent before | 166 | 142 | 169 |
| Fresh needs for one random neighbour, every 1.4 s | 164 | 137 | 178 |

## What failed

- *Newest chunk first, with shore sending in order.* Papers on live streaming recommend it, and one harbour gained 1%. The bay took 342 s for 154, and 268 with the oldest first. Every link across a strait then carries the same chunks.
  Random choice is what keeps them distinct.
- *The receiver prefers the providers that are furthest ahead.* The bay took 154 s with it and 156 without. It went, and so did the needs that every offer carried.
- *The receiver picks the scarcest of 40 offered chunks.* 158 s either way.
- *Telling needs three to five times a second.* 164 s for 158, since feeds were displaced more often.
- *Equal shares of the radio for all feeds.* 166 s for 158.
