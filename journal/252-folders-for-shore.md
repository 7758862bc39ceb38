# Folders for shore

## The problem

The `shore` crate had 17 files at its top, beside ten folders. Most modules both defined data and added methods to `Shore`, in 35 `impl` blocks. So nearly every module imported `Shore`, `Shore` imported nearly every module, and almost all of its fields were visible to the whole crate. Imports went through `lib.rs`, which hid the cycles.

## The options

1. **Only move the loose files into folders.** The listing would look better, and every cycle would stay.
2. **Break `Shore` into parts that own their state,** and pass each what it needs. This is the better design. But the order of shore's random draws and writes decides every seeded test, and we judged the risk too high so close to a release. It was not tried.
3. **Separate the data from the decisions.** Types, and logic that needs no `Shore`, go into folders that cannot see it. Every `impl Shore` goes under `shore/`, in a folder for each job.

We chose the third. `lib.rs` lists the folders in order, and each imports only from those below it. A script checked that once, and no test enforces it. All of `Shore`'s fields but its node are now private to `shore/`.

The log and the state turned out to need each other, since an entry can hold a snapshot, so `state` lies inside `log`. We first put `orders` at the very bottom. That was wrong, because an order to promote names the verdict that the operator was shown.

## What it gained and cost

| | Before | After |
|---|---|---|
| Files at the crate's top | 17 | 2 |
| Lines of code, without imports, comments and blank lines | 6,224 | 6,261 |
| All lines | 8,808 | 9,085 |

The crate did not get smaller. Imports that name their folder take more lines than imports through `lib.rs`, and each new folder has a description. Shore's 49 timers are now in one table, `timers.rs`.

We found almost no dead code. Entries were still written under an earlier format number where an unreleased program could have read them, and that has gone. Both numbers are still read. `log_lost_rollbacks` looked like a migration, and stays: a write to the second place that is cut short can still keep a rollback and lose its entry.

Five simulated stories, with seed 5, gave the same histories byte for byte before and after: a good and then a bad release on each radio, two tracks, three shores, and a shore that vanishes.
