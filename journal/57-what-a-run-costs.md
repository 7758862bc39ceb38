# What a run of 1,000 boats costs

**The problem.** Racing strategies over many fleets takes many runs, and each cost 200 to 900 core-seconds. The aim was a third of
that, with the same histories. **It was missed: a whole run became 12 to 15% cheaper.**

All figures are single runs on one thread, in user and system seconds, built without link-time optimisation. The machine was shared
(load 20 to 40 on 32 cores), and the same run varied by about a tenth. So runs were made side by side where that was possible.

| | Before | After | |
|---|---|---|---|
| `kestrel-channel` | 250 | 213 | side by side |
| `kestrel-channel`, under the profiler | 252 | 224 | one after the other |
| `marina-channel` | 536 | 474 | overlapping; only the second was under the profiler |
| `marina-channel`, first 90 s | 50 | 33 | side by side |
| `kestrel-channel`, first 90 s with a 60 MB model | 30 | 19 | side by side; before the last two small changes |

Both whole runs have the same history and report as before, and nine smaller scenarios have the same histories.

**Where the time goes.** In percent, by the crate of the function that was running.

| | Transfer | Collections and iterators | Allocator, copying, kernel | Node | Lab | Cipher | Store, hashes, codes | `base` | Radio | Signatures | Other |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `kestrel-channel`, before | 25 | 27 | 14 | 13 | 5 | 4 | 4 | 3 | 1 | 1 | 3 |
| after | 27 | 23 | 14 | 12 | 5 | 5 | 4 | 4 | 2 | 0 | 3 |
| `marina-channel`, after | 28 | 22 | 11 | 11 | 4 | 5 | 2 | 4 | 3 | 5 | 3 |

No function takes 5% of a whole run. With what they call, in 15 s of `kestrel-channel` before the changes, the strategy took 41%, the
once-a-second review 11%, taking in symbols 9%, asking the node for its next deadline and outputs 10%, and the cipher 7%.
The costliest functions mostly do very little, such as finding a queue empty. So we take the time to be cache misses, though we did not count them:
a boat hears about three symbols in a window, and then waits for 999 others.

**What was kept.**

- The table of neighbours is a `BoatMap`, an array with an index by boat. It was a B-tree, which each boat walked several times a second.
- A `BitSet` works in 64-bit words, and holds numbers below 128 without an allocation. Its bytes on the air are the same.
- The ciphers are boxed, so they no longer lie between the fields that every frame reads.
- An index copies its hashes whole. Each scrub job parses one, and writing them a byte at a time was 1.7% of the profile.

They were timed together, not one by one.

**What was tried and dropped.** Each on the start of `kestrel-channel`.

| | Without | With | |
|---|---|---|---|
| Going through the boats in alternate directions, so that the last are still in the cache | 19.4 | 18.3 | Within the noise. |
| Prefetching the next boats' `Boat`, `Daemon` and `Node` as well | 18.3 | 22.0 | Worse. |
| One buffer and reference count for 32 shared symbols, in place of one each | 31.8 | 34.1 | No better. |
| One codegen unit for each of the protocol's crates | 21.5 | 19.0 | It was not measured with the link-time optimisation of our release profile, which may do the same work. |

Longer windows would spread the misses over more frames, but any frame may make a boat send, and that reaches its neighbours one latency
later. Letting islands run ahead of each other would change the order in which the radio draws its random numbers. Neither was tried.

**A wrong guess.** We profiled the first minutes of each run to save time, and they misled us. There, walks of the table of neighbours
stood out, and the gain was a third. Profile a whole run.

**What is left** in the transfer is `Topology`'s binary search through large `Peer`s (4 to 7%), `Arrivals::heard` (3 to 4%), and making
the plan afresh at every step (about 4%). Mending all three would not reach the aim either.
