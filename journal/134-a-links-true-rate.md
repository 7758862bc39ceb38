# A link's true rate

**The problem.** Windows and pacing came from `rate`. A faster link was [partly wasted](11-links.md), and [a far slower one](95-a-link-slower-than-its-rate.md) had its queue overfilled.

Loss says nothing here, since a fifth of all frames are lost anyway. So a provider bounds its queue, as TCP Vegas does. It measures the rate at which symbols leave the link, and the idle round trip.
It keeps their product in flight, and 46 to 62 symbols more. A feed is also held to what it carries in 300 ms, which keeps a slow link's queue short, and leaves a deaf boat only a few symbols.

| 45 MB at 100 Mbps, in [the harness](132-standing-feeds.md); the floor is 8.6 s | One link | Bay | Frames that the one link's queue dropped |
|---|--:|--:|--:|
| An offer for each chunk | 59 | 32 | |
| Feeds, with the shortest round trip as the idle one | 17.6 | 33 | |
| The least mean round trip, and timers that follow the gaps between symbols | 16.9 | 26 | 31% |
| And each window spread over a round trip | 12.8 | 24 | 0% |
| And a receipt for every 6 symbols, not 12 | 12.0 | 20 | |

With `rate` set to 2 Mbps, the fourth row took 12.8 and 24 s, so the setting no longer matters.

## What failed

- *Bursts.* A queue that overflows looks like a faster link, because dropped symbols also leave it. The window then grew, and a third of all frames were dropped, as a rollback could have been.
- *A fifth more in flight than measured.* The bay took 20 s for 24, but 1.5% of frames were dropped.
- *Raising a pace from `rate` while little is in flight.* With several feeds, that much is always in flight, and the pace never rose.
- *Believing one slow answer.* A boat that had been paused answered an old offer, the round trip seemed to be 10 s, and the next lost offer was waited for that long. That cost 10 s or more in 8 runs of 24, and the test for it
  played one seed. An offer now holds its place for 0.7 s at most, a far shorter trip resets what was reckoned, and the test plays 16 seeds.
- *Starting a new feed at its share of the station's rate.* No gain.

**What is left.** The lab's radio queues 64 frames, which is 14 ms at 100 Mbps, against 10 ms of jitter each way. With a queue of 1,000 and 200 more symbols in flight, the bay took 19 s for 24. A sender cannot see how long its queue is.
