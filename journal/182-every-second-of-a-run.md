# Every second of a run on a channel

**The problem.** Drawn fleets of 1,000 boats took 844 s on average, where [the model of beacons](114-searching-for-better-bids.md) took 822 s, and no constant was left to tune.
So we listed the winners of every round, by their hops from shore, for one fleet of each kind (`sim --trace --trace-events win,schedule,collision`, seed 1, at `6c45c0b3`).

## Narrow fleets

Behind a lone relay, 42 chunks need 123 rounds and one more for each hop beyond the first. The probe sends the first chunk over the first hop.

| Seconds | crowd | anchorage | convoys | harbours | outposts |
|---|--:|--:|--:|--:|--:|
| Three copies, with headers and 20% loss | 735 | 735 | 735 | 735 | 735 |
| Margin, 48 frames a round | 38 | 38 | 38 | 38 | 38 |
| Control slots, 35 frames a round | 27 | 27 | 27 | 27 | 27 |
| Filling the pipeline, a round for each hop beyond the third | 25 | 25 | 38 | 32 | 25 |
| The manifest, the pings and the first election | 4 | 4 | 4 | 4 | 4 |
| **Lost** | **55** | **43** | **32** | **33** | **62** |
| Total | 884 | 872 | 874 | 869 | 891 |

The headers are 48 s of the first row, of which Driftnet's own 32 bytes are 16 s.

We had expected the loss to be spread over many poor elections. It was not. From about the fifteenth round, the crowd and the anchorage repeated a perfect pattern for 80 rounds and more.
The time went in a few **slips**: a relay misses one turn, and everything behind it is three rounds late for good. Each slip costs 19 s, and each that we traced had a cause that the model lacked.

| Cause | Where | Entry |
|---|---|---|
| Boats that had not joined the schedule drowned the first chunk | The first two rounds | [183](183-a-quiet-start.md) |
| The manifest had not passed a lone relay | The same | 183 |
| Rounds were spent on needs that were only presumed | The first ten rounds | 183 |
| A relay gave up its turn when the pace changed | Anywhere | [184](184-slips-and-reboots.md) |
| A relay's neighbour took its round | Anywhere | 184 |

The crowd lost six rounds in its first ten. [An earlier entry](116-header-slots-and-margin.md#the-start) had put the whole start at 10 s.

## Wide fleets

The archipelago took 806 s. Shore sent its last chunk in round 109, which is 2.65 rounds a chunk. That chunk needed nine more rounds to reach the far islands, and mending holes took eight more.
The average boat gained a chunk in 35% of the time. For 42% it heard a chunk that it already held, for 9% a collision, and for 8% nobody. No single cause stands out there, and [our attempts on the rest](185-what-did-not-shorten-a-round.md) failed.
