# Elections ran on stale lists

## The problem

Forty drawn fleets took 899 s on average. A model with the same rules and a faultless election took about 840 s on fleets of the same shapes.
We blamed lost beacons, so we wrote [a model that plays every beacon](114-searching-for-better-bids.md), with carrier sense, collisions and 20% loss.
That model took 840 s as well, and 838 s with no beacon lost. The real boats were losing time to something that neither model had.

Both models gave each boat a true list of whom its neighbours hear. So we printed what every delegate believed in every fourth round of `sim`, with reports muted,
and compared that with the positions.

| Round 16, 1,000 boats | anchorage, seed 1 | harbours, seed 2 | survey, seed 2 |
|---|--:|--:|--:|
| Entries missing from the neighbours' lists | 49% | 54% | 21% |
| Neighbours whose importance was wrong by over 30% | 24% | 42% | 8% |
| Delegates | 248 | 252 | 597 |
| Delegates that the rules should give | 110 | 136 | 350 |

A list was sent once a minute, and about half of a crowd missed it. A list that dropped over 15% of the last was believed only if the next had the same length,
which it seldom had while delegates came and went. A boat that does not know whom a rival reaches cannot tell what it would jam.

## What we changed

- A delegate sends its list and its greeting with half of its beacons in step 0. That step grew from 6.8 frames to 8 to hold them, which costs 1 s.
- A boat believes the union of a neighbour's last two lists. One forged list still cannot hide a boat, and the rule about lengths is gone.
- Warnings of clashes have a bound for the whole neighbourhood. Their number came from the count of witnesses in the stale lists, and at the worst places 30 ms of
  them were sent into a step of 9 ms. In the model, whose lists are true, the bound changes nothing (822 s and 823 s).

With these and [the changes to delegates](113-delegates-settle-sooner.md), the missing entries in round 16 fell to 16%, 31% and 7%, and by round 40 to 0%, 4% and 0%.

We did not time this change alone at 1,000 boats, because the one comparison that we set up ran out of time. [The results](117-the-channels-figures.md) have it together with the others.

## A mistake on the way

A hello also carries the greeting, and waits for the next beacon. A receiver drops any frame that has two messages of one kind, so our first version lost those beacons whole,
and nearly all of a volunteer's. The archipelago had all but two boats done at 801 s and the last at 845 s, and `rough` took 1,223 s. The egress now leaves out a waiting message whose kind the frame
already has. The same runs then took 800 s and 979 s.
