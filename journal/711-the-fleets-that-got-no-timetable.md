# The fleets that got no timetable

**The problem.** Two of [30 fresh fleets](672-the-main-job-with-the-timetable.md) took over 900 s, and some outposts take over 1,100 s. A fleet with a timetable is
[near its design's limit](710-where-the-simulated-time-goes.md), so we expected to find timetables that slipped. **None of the three that we traced had a timetable at all,** each for a different reason.

| Fleet | Seconds | Yardstick | The last boat's rounds: useful, useless, silent | Why it had none |
|---|--:|--:|---|---|
| harbours 79003 | 945 | 827 | 42, 41, 60 | Shore doubted a true map. |
| patrols 79002 | 933 | 864 | 42, 48, 55 | The search ran out of tries. |
| outposts 78003 | 1,138 | 1,040 | 42, 41, 91 | There is none. |

## A true map

Shore believed its map only if 70% of the boats had reported just the hops that the map gives them. In these harbours 68% had. The other 317 boats had all reported too many, since they had done so
before they knew their shortest way, and none had reported too few. The limit is now half. The stricter test, that the map reaches 98% in no more hops than they said, is as it was.

## The search

We ran the search alone, on the maps that 1,000 boats would report. With ten times its 200,000 tries it solved the patrols above, after 928,000. Of 300 outposts, convoys and patrols (seeds 71001 to 71100), five more needed
over 200,000. Even outposts, which are plain trees, usually took 40,000. A try drew a boat blindly from a crowd, where few boats reach both the relay before and the relay after.

Half of the changes are now **bridges**. One draws only among the boats that reach the place in question, and the senders that the new one must hear or feed.
We tuned that on the 34 fleets which had needed over 60,000 tries, with other dice and 100,000 tries.

| Search | Solved, of 34 | Geometric mean of tries: outposts; convoys; patrols |
|---|--:|---|
| As it was | 25 | 27,000; over 100,000; 45,000 |
| Bridges in 30% of changes | 32 | 13,000; 47,000; 25,000 |
| In 60% | 33 | 16,000; 19,000; 31,000 |
| In 85% | 29 | 14,000; 18,000; 56,000 |
| In 60%, and three in four move a sender rather than add one | 28 | 37,000; 94,000; 47,000 |
| In 60%, with senders at a third of the cost | 32 | 12,000; 24,000; 23,000 |
| In 60%, and a boat that is left out grows dear 2.5 times as fast | 32 | 11,000; 13,000; 38,000 |
| In 60%, twice as hot; half as hot | 30; 30 | About as in 60% |
| **In half, three in four add a sender, with both of those costs** | **34** | 4,700; 6,700; 20,000 |

A try takes about a third longer, and the whole search up to 1.6 s of a core, within a probe of 8 s.

## Outposts that cannot make 900 s

All the boats of a site hear each other, so only one can send at a time, and none can receive from outside meanwhile. If the site has three relays and no boat of it reaches two, then three of its boats must each send
every chunk, and it must also hear every chunk. That is four copies in one place, or **980 s** with no margin and no control at all. The same holds for the boats around shore.

Of 102 outposts (seeds 71001 to 71100, 78002 and 78003), eight have such a place, and 78002 is one. In 78003 it also takes three boats to reach all the relays, though some reach two.
The longer search failed on just those nine, and on two more that we did not explain. So about one outposts fleet in twelve misses the promise by its shape alone, and only another relay or another radio can mend that.

## What it gains

These are 80 fresh maps each of outposts, convoys and patrols (seeds 72001 to 72080), with 200,000 tries. Two of the patrols are wide.

| | Before | After |
|---|--:|--:|
| Solved, of 238 | 227 | 228 |
| Tries: the median; nine in ten; the most | 8,300; 43,000; 172,000 | 3,600; 16,000; 46,000 |

So the search is about three times as quick, but **only one more fleet in 240 gets a timetable.** The eight outposts that are left all need three senders in one place. Two patrols stay unsolved after two million tries, and we have no proof for them.

| In `sim`, on the two fleets that showed the faults | Before | After | Times the yardstick |
|---|--:|--:|--:|
| patrols 79002, by the search alone | 933 | 876 | 1.01 |
| harbours 79003, with the map believed | 945 | **901** | 1.09 |

## What stands in the way

| Miss | Its bound, and the measurement |
|---|---|
| Harbours 79003 still takes over 900 s | Its timetable allows about 840 s. But another boat outbid the first relay in the very first round, and shore then sent twice out of turn. For 400 s the hops beyond ran one round early, with other senders, and chunks that the relays had skipped were mended up to the last minute. [The first cycles were known to slip](670-a-timetable-from-shore.md#what-is-left). A firmer bias in those rounds is untried. |
| Outposts with no cycle | 980 s, as above. Their 1,138 and 1,199 s are 1.09 and about 1.15 yardsticks. |
| Wide fleets take over 1.15 yardsticks | Nothing new was tried. [In the model](670-a-timetable-from-shore.md#what-is-left), even exact bids from every boat gain only 7% on waterways. They would need a central plan with a longer cycle, in which chunks take different ways. |
| Fleets under way, or with no positions | They still get no timetable. Nothing was tried. |
| Two radios take 446 s, for a target of 415 s | [438 s at nine hops](710-where-the-simulated-time-goes.md), with chunks of this size. These two changes were not timed on two radios. |
