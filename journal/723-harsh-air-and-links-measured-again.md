# 723. Harsh air and links, measured again

**All four targets are still missed, and we changed nothing for them.** These are the archipelago's 1,000 boats with seed 7201, a model of 60 MB and a stage of 3%. One run each cannot show a change of under about 50 s, or 100 for `sea`.

| Course | Now, s | Before | Target | Bound | Earlier attempts |
|---|--:|--:|--:|---|---|
| `rough` | 921 | 970 | 900 | 851 for the yardstick with margin and slots, and 936 in the model | [190](190-where-harsh-air-loses-time.md), [193](193-plans-in-parts.md) |
| `physical` | 1,028 | 1,008 | 940 | 898, and 968 in the model | [194](194-senders-on-real-air.md) |
| `sea` | 1,610 | 1,488 | 1,250 | 1,071 with no fades, and 1,280 in the model with an oracle for every clash | [195](195-the-figures-on-harsh-air.md#the-misses) |
| Links | 310 | 308 | 275 | 239 for one link, and 261 to 281 with perfect knowledge | [203](203-where-the-time-goes-on-links.md) |

We traced the channel's runs for faults like those of entries [720](720-a-queue-that-passed-for-latency.md) and [722](722-restarts-looked-like-a-recall.md), and found none. Each had one probe and one schedule, which no boat had to join twice.

| What stands in the way | `rough` | `sea` |
|---|--:|--:|
| Turns | 2,695 | 3,528 |
| Times that a sender was slowed by another that it cannot hear | 17 | 2,761 |
| Pleas | 17 | 1,552 |
| Boats that turned wary, with no liar | 0 | All |

- **`rough`** loses little to accidents. Its rounds have about 1,065 frames where calm air has 985, and three of those for each of 42 chunks already take about 870 s.
- **`sea`** is held back by senders that defer to each other beyond their range. A turn may be counted more than once above. The boats that starve then make the fleet wary, and wary boats send fewer beacons. Senders that a timetable keeps further apart are the untried idea, but shore makes none for boats under way.
- **`physical`** has the same trouble on a smaller scale: senders were slowed 568 times in 2,695 turns, and no boat pleaded.
- **Links** were not traced. The median boat was done at 297 s, so the loss is in the pace and not in the tail.
