# 963. A higher share in fades

A fleet under way, on physical air with fades of 200 ms and 5% of relayed traffic, takes 3,143 s. The aim was 2,500. Its share is 0.35, and control loses only 1.3 of the 3 points that are allowed. We asked whether a station
could see that it may take more. **It probably could, but the limit on a hop's wait forbids it,** so no sensor was built.

## What a station could see

The shares were chosen for links that lose each frame by chance. Where the loss comes in fades, a try in a rest nearly always gets through, or else the message was lost anyway. These are the percents
lost to a hidden sender with spells of one symbol, in drawn tries:

| A clear try fails | Share 0.35 | 0.45 | 0.5 | 0.58 |
|---|--:|--:|--:|--:|
| 24% of the time | 1.3 | 2.9 | 4.3 | 9.7 |
| 8% | 0.2 | 0.6 | 1.2 | 4.2 |

A listener could tell the two apart with no privilege and on nobody's word, by the long gaps in a sender's symbols. Good links alone are no such sign. In a [replay](960-three-sets-of-senders.md#the-replay) with no loss
at all, `survey` still lost 5.4 points at 0.5, and 1.6 at 0.35.

## What a higher share does

We fixed the share by hand, which bounds any sensor. *Small* is the mean of survey, harbours and patrols, with 150 boats, 15 MB and seed 2. The large runs are single, of 45 MB to the archipelago with seed 611. *Watched* runs had an early version of the watch for
senders that defer to each other, so the final code's figures will differ.

| Fleet | Share | Seconds | Points in the worst minute | 99% of hops wait at most, ms |
|---|--:|--:|--:|--:|
| Small, watched | 0.35 | 1,089 | 0.1 | 79 to **85** |
| | 0.45 | 906 | 0.5 | **91 to 124** |
| Large, watched | 0.45 | 3,076 | 1.9 | **108** |
| Large, not watched | 0.5 | 2,532 | **12.8** | **2,574** |

A share of 0.45 saves a sixth of the time, and its loss is well within the limit. But a message in a fade uses all seven tries, and its backoff stands still in every spell that its host senses. A fifth of all hops
meet a fade, so those set the 99th percentile. It grows with the share: replays on two fleets with no deferring senders gave 63 ms at 0.35, and 83 at 0.5.

So in fades the wait binds, and not the loss. **Today's share is already at the limit of 80 ms there, or just over it.** Even 0.5 with no regard for either limit did not reach 2,500 s.
