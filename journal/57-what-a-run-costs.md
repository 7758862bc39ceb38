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

## A second pass

**The aim was met only in crowds.** Core-seconds for a whole run on one thread, with a load of 50 to 170 on 32 cores. The same run varied by a
tenth or more, so each pair was run at the same time, except where it says otherwise. Much of the channel's gain came from the reshaped transfer.

| 1,000 boats, 45 MB | `16f234b` | Before this pass | After | After, of `16f234b` |
|---|---|---|---|---|
| A drawn marina on a channel; one after the other | 333 | 151 | 112 | 0.34 |
| Drawn waterways on a channel | 217 | | 105 | 0.48 |
| `kestrel-channel` | 144 | | 140 | 0.97 |
| Drawn waterways on links, but 6 MB | 96 | | 69 | 0.72 |

A drawn marina on links with 6 MB, before this pass, was stopped after 580 core-seconds, 95% of them in the radio. It now takes 75, and 410 with 45 MB.
So the `16f234b` that was raced on links was given the new `radio/links.rs`, which changes no history.

**What was kept.** All but the last leave histories as they were, byte for byte, on seven small runs (drift, corruption, a cap, kills) and on the
1,000-boat marina on a channel.

| Change | What it removed |
|---|---|
| On links, a sender keeps the set of stations that it has frames for | Hundreds of senders waited on one boat, and after each of its frames all searched their queues and its list of waiters. |
| A node gives its driver an `Unsealed` frame | The simulator sealed each frame and opened it at once: 28% of a run on links, and 3 to 5% on a channel. Tests still do both for every frame, and compare. |
| `Math::subtract` remembers | Each receiver of an XOR-coded frame took its own chunks out of it: 3 to 7% on a channel. |
| `Topology` has an index by boat | A binary search through large `Peer`s. |
| Links by a bit set; 32 symbols to a buffer; alternate directions through the fleet | Cache misses. Each is within the noise of our timings, and was chosen from the profile. |
| A provider draws needy boats without reading them all | It walked a B-tree of 256 every 15 ms: a third of a crowd's run, and real boats did the same. |

**What was tried and dropped.** Whole-program optimisation with one codegen unit took 58.2 s against 57.5, and an allocator that never returns
memory took 11.2 against 11.6. Delivering frames in batches was already done: a window is as long as the latency allows.

**What is left on a channel** is flat, and falls on single loads that miss the cache. In a fleet of waterways the election's steps are 17%,
hearing beacons 8%, and `Topology::poll` 6%. Letting listeners sit out every step but the first brought the 17% to 10% in one run. That changes
histories, so it belongs with a race of the election.

## Two stalls on links

Nobody had run a large crowd on links. With 45 MB, `16f234b` left a marina unfinished after 720 s, and a crowd of 900 after 1,080. They now take 320 and 418 s.

**A crowd drowned its last needy boats.** In a marina of 1,000 with 6 MB the median boat took 57 s, and one still lacked it after half an hour.
Each of 380 holders made it an offer every 250 ms, which is all that its radio can receive, and each refusal counted as a sign of life.
Now the gap between offers to one boat doubles while it takes none, until a whole crowd's offers would fill a twentieth of its radio.

| | `16f234b` | Before | Doubling at once | Doubling after three |
|---|---|---|---|---|
| That marina, last boat | 71 | never | 62 | |
| 1 MB to a latecomer among 300 | 26 | 31 | 9 | 9 |
| An anchorage of 300, 9 MB, four seeds | | 135, 129, 130, 110 | 139, 130, 132, 110 | 133, 130, 126, 108 |

Doubling at once took 145 s on a seed that was meant for reporting, against 127 at `16f234b`. A lone relay fell behind there, and we took the cause to
be that its provider in the crowd backed off for mere losses. So the first three are free, and the results are from the next two seeds.

**A crowd's only relay is forgotten. This is not mended.** Calls have a fixed share of the radio, so among 900 they are three minutes apart, and a
neighbour forgets one after a minute. In one run the relay got no symbol in the first 70 s. With calls at most half a minute apart, its first chunk came
at 40 s. Another such fleet gained nothing: it had 45 MB in 423 s with the bound, and in 418 s without.

That bound was taken back, because `a_liar_keeps_no_record_from_a_boat` then failed: on links, under the lie "agreement", two cases took over 300 s,
where the six took 3 to 34 s without it. Calls and records share no budget, so the extra frames probably only moved the test's losses. If so, the
fault is in gossip, and is there now. Made-up names make each broadcast cost 1,024 copies, so inventories and reminders can be three minutes apart,
and two losses are enough. That was read from the code, and not shown. Mend it before trying the bound again.
