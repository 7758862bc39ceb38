# What still grew

## Models on a boat

The documents allowed nine, as a sum of reasons to keep one. The outside check found ten, twice: nothing is cleared away while `current` may be moving,
and builds went on meanwhile. The first fix let clearing go on during `check`, and so only moved the fault to `activate`. The sum was not a true bound
either: two anchors, a stopgap and a mending could all come at once.

So the shelf now has nine places, and a build that finds none waits. If all nine are still wanted, the least urgent gives way to a more urgent one, and never
the other way round, so nothing is built and removed in a loop. Seed 331 of the check, which had failed twice, then passed.

## Shore's audit log

| Option | What goes wrong |
|---|---|
| Drop the oldest entries | The rollout under way is whatever the log adds up to, and its first entry may be the oldest. |
| Keep the entries of that rollout as well | Two rules for what stays, and old entries can still not be read. |
| **Volumes of 500, each under a heading that repeats the rollout** (chosen) | One more kind of entry. |

Old volumes become files that people can read, which entries past the last 500 never were. We first named them by number alone. But an order that the disk
refused can reach it later, turn up alone after a restart, and would then have been written over its whole volume. The name now has a hash too.
An append no longer goes through the whole log. On a disk that refuses every write, entries still pile up in memory until it is mended.

## Rollbacks

| Option | What goes wrong |
|---|---|
| Forget those outside the window, whose manifests are refused anyway | The island that still runs one needs somebody to have kept it. And a rotation that withdraws a thief's versions moves the window back. |
| A signed floor: all below it is forbidden | A good boat that was away steps back to the factory version, and every old fallback is lost. |
| A signed list of numbers, which replaces the rollbacks that it covers | Safe, and merges in any order. But it too grows, by a bit for each release; and a rotation must be able to undo a thief's list in part. A new kind of record in the most trusted code, to save half a megabyte. |
| A limit on rollbacks | The one order that must never be refused. |
| **A limit on releases, at shore** (chosen) | It is a bound that the operator raises, not a steady state. |

Shore signs at most one rollback for a release in each epoch, so the limit bounds the boats' rollbacks and shore's own records alike. At the default of
1,000, with every one rolled back (`RELEASES=1000 ONE_IN=1 cargo test -p driftnet-node --test records_stay_bounded -- --nocapture`, one run): 1,257 records
and 1.8 MB in each copy of the log; 42 bytes a second between two boats that are level, and 15 kB for one that is two releases behind; 1.1 MB and 282 s
for a wiped one. A boat that missed them all heard its own rollback in the first exchange.
