# Settled, strictly

**The problem.** Five of the first 10,000 seeds were open, one of them a broken promise 3. And the lab's "settled" was weaker than
[the contract's](../docs/internals/scenarios.md): it let a boat off if no *neighbour* had built its model. Now a release can reach a boat if any station of its
island has the model on its disk, or they have its delta and can get its base. Running the newest release no longer stands for holding its delta.

Each of the five was traced at the commit where it failed. Three no longer failed on the newest code, by luck: both causes were still
there. A long story is a weak guard, so each cause also has a short scenario in `crates/lab/tests/found/`.

## A beat starved everything else

While a boat was in a beat it advertised no other stream. So whichever delta was asked for first had the air until it was done, and then
another, picked by chance. In 109420 a rolled-back delta and two that nobody would run moved for half an hour, while one boat had no model and a
20 kB release reached none of 29. Now other adverts ride on ballots, and a boat asks for nothing less urgent than what is arriving, so
the wrong beat cools.

| Five boats in a line, a 30 MB beat under way | Before (3 seeds) | After (4 seeds) |
|---|---|---|
| A boat with six rotten blocks and no other model runs again, after | 562 to 576 s | 130 to 351 s |
| A newer 2 MB release is held by all, after | 550 to 563 s | 83 to 94 s |

We first missed that a pull waits for silence, which a beat never gives: a third scenario, with shore sending in every round, took 170 s for 200 kB, and now 14 to 21.
The 351 s is a boat between two hidden senders. Its pulls get a tenth of the air, and most of that collides.

## A slow disk missed every short turn

A turn of a few symbols came in the round's first slots, and reading the chunk took longer than that. By the next round the symbols'
numbers had moved on. Boats that lacked two symbols waited a quarter of an hour (106478, 107812). Missed slots are now made up at
the end. 4 MB along the line on a 1 MB/s disk: 244 to 1,034 s before, 154 to 178 s after.

## A model that must cross boats with no use for it

| Option | What goes wrong |
|---|---|
| Every boat builds whatever the records say that any boat needs (tried before, for the version on trial only) | The records do not say which versions were lost, or failed to load. A thousand boats fetch 600 MB for one. |
| Whoever hears a want takes it up | The same, and boats keep each other wanting for ever. |
| Ask along the way to shore | Shore may not have it, or be there. |
| **Flood a small search, and ask along the shortest way to whoever has it** (chosen) | A liar who claims to be one hop from it, and never gets there, holds that model up. |

It replaced the guessing at which model a neighbour might have. Our first form gave up a guide that brought nothing for four minutes. But a guide is often rightly
slow, and the next best is the boat behind: in seed 595 boats guided each other in circles for 400 s. A guide is now given up only if it does not seem to hear, or says that it has the model and sends none of it. We first left that
second case out as a stated limit, and the lab's own liar ran into it (140).

## Fleets that are merely slow

What failed after that was of one kind: ten or more boats on a bad channel, with 25 to 35 MB of deltas published in a few minutes. One delta of
16 MB takes such a fleet 800 to 1,030 s, so only the 5 MB model can get there in the swarm's half hour. We kept eight such seeds, and compared their mean
time to settle, twice each. Single runs differ by a factor of two, so only the large differences mean much.

| Tried | Mean, with it and without | |
|---|---|---|
| Waiting 10 to 60 s after a sounding fails. Holders that sounded at once had filled each other's queues, and failed 87 times in 150 s | 1,556 and 1,684 s | Kept |
| Asking for no spare delta while *sending* something more urgent | 1,260 and 1,435 s | Kept |
| The same while *hearing* it | 1,280 s, but 2,666 s beside a boat that replays | No |
| Falling back on the last beat's latency when a sounding fails | 1,749 and 1,684 s | No |
| Relays fetch deltas oldest first (ten seeds) | 1,214 and 1,173 s | No |
| Relays fetch last what is newer than every stage | 1,297 and 1,331 s (once); the seed that prompted it, 1,186 and 1,708 s | Kept |
| Beats for models (two seeds) | No gain | No |

One plain bug turned up on the way: a boat with four blocks of five gave the model up, once enough deltas had drifted in to make their chain the cheaper.

## The swarm itself

It now also draws drift, clock error, preamble, backoff window, `sick`, `sick_after`, `heal` of all cuts, clocks set forward, and boats chosen by `random` and
`busiest`. Half of the stories with attackers leave them at work to the end, and get 45 minutes to settle in place of 30. Triggers by `when` are
not drawn. Fast drift was drawn at first, but it cannot be healed, so a fleet could rightly be unsettled at the end.

Rot in a chunk excused a false `delivered` for ever. It now does so only until that chunk is fetched again.

## Runs

In order, all strict. The code and the swarm changed between them, and "at least" is a run that was stopped for a newer build.

| Seeds | Failed |
|---|---|
| 0 to 1,499 | 595: guides in circles, and four models in a row |
| At least 1,200 from 2,000 | 2445 and 2909, each beside attackers that stayed, when those had only 30 minutes. 2909 passed on the next build, and was not traced |
| Only the 81 big fleets on `channel` among 10,000 to 11,999 | 10113, and 11194 in one of two builds: merely slow |
| At least 190 from 20,000 | 20197: the lab's fault |
| At least 1,100 from 30,000, and 970 from 40,000 | None |
| 50,000 to 51,499 | 50902: a revert past 30 s. 51187: the lab's fault |
| 0 to 299, as CI runs them | 140: a lying guide |
| 0 to 1,499, with those mended | None |

**Not done.** The slowest fleets settle in 20 to 28 of their 30 minutes, and some of the eight went over when reseeded. So about one seed in 5,000 to 10,000
may still fail for slowness alone; that is a guess from the tail, not a count. The guess was too low:
[four in the next 10,000](bugs.md#fleets-that-did-not-settle-in-the-last-10000-seeds) did.
