# A crowd on simulated links

**The problem.** A delivery to 1,000 boats on links took over seven minutes to simulate, so [the ten kinds of fleet](206-links-measured-again.md) had never been measured at full size.
[The last pass](209-why-a-large-fleet-on-links-is-slow-to-simulate.md) had profiled only evenly spread fleets. This time we also profiled a drawn crowd and a marina. Every change had to leave each history as it was, byte for byte.

**The result:** a crowd is 28% cheaper. Other fleets gained nothing that we can tell from noise.

## Where the time goes

In a crowd, the radio took about 60% of the samples. A broadcast on links is one copy for each of some 900 neighbours, so hundreds of senders wait on every busy receiver. After each frame the radio sorted those senders.
Each of them then searched its whole queue, and joined all its waiting lists again.

The archipelago, the marina and 10,000 boats are flat. These are shares of 1,200 samples early in a delivery to the archipelago, in a dev build. Each includes what it calls.

| Work | Share |
|---|--:|
| The strategy decides what to send, and builds the frames | 29% |
| The strategy takes in frames | 11% |
| The radio | 11% |
| The check that a frame opens as it was sealed. A release build makes it on one frame in 64 | 11% |
| The store and the disk | 8% |
| The node's review after each chunk | 7% |

## The changes

The times are core seconds for the warm-up and the first 30 s of a 45 MB delivery to 1,000 boats, on one thread and seed 1. The four programs ran side by side on an overloaded machine, once.
The instructions were counted by `cachegrind`, for 4 MB to the 30 boats of the cove. Each row adds one change to the row above.

| Change | Crowd | Archipelago | Instructions, in millions |
|---|--:|--:|--:|
| None (343d066b) | 116 | 64 | 6,884 |
| A blocked sender looks only at the stations just freed, and a broadcast keeps its own list of receivers | 98 | 61 | 6,937 |
| A node makes two allocations fewer for each symbol that it sends. Real daemons gain this too | | | 6,879 |
| A long list of waiting senders is sorted by way of a bit set | 86 | 66 | 6,882 |
| The radio builds no list for an ordinary frame | 83 | 58 | 6,818 |

The archipelago's column is noise: the instructions differ by only 1%. The saved allocations were timed alone on a smaller job in the crowd, and made no difference (92 and 94 s).

## What failed

| Tried, on the archipelago | Without | With |
|---|--:|--:|
| glibc's allocator, in the hope that it reuses freed blocks while they are still in the cache | 30 | 35 |
| Version 2 of mimalloc | 43 | 44 |

**A wrong guess.** We first compared our builds with a program of the same commit that had been built elsewhere, and concluded that the first change cost ordinary fleets 4%. The message of the last change's commit still says so.
That program was 3% leaner by itself, with other functions inlined in code that we had not touched. Against a baseline built in the same way, the cost was 0.8%. Build both sides alike.

## What is left

- Counting the chunks that a neighbour could be sent takes 4 to 8%, mostly while a provider looks for a needy boat. A cached count would save part of that, and add state that must be kept true. We did not try it.
- On this processor the cipher's library spends 4% of a dev build on deriving each frame's keys. We kept the check that causes it.
- One thread still carries every frame through the radio, because all losses come from one stream of random numbers.
