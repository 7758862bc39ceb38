# One type for both places

**The problem.** A station keeps four things in two places: records, a hold, the deadline for `stop`, and its config. Each had been added with a fault that needed it, and each had its own reads, retries and threads.
A hold was read three times before an error was believed, and the deadline and the config only once. Shore told one second place from another by a file's time alone.

| Option | Outcome |
|---|---|
| Put all four in the log of records, merged by union | Not built. The deadline for `stop` would wait behind a sync of the log, and a log that hangs is the very case in which it matters. The config must be found before the log can be. |
| One thread for each place, for all its small files | Not built, for the same reason: a hold's sync on two slow disks would make the deadline's note late, and a late note stops a sound detector. |
| One trait with `merge`, and a generic register over it | Dropped on paper. The three differ in just the part that matters. An unreadable hold must be replaced, and an unreadable deadline must not be. One is synced, and one is removed at its end. The trait had a flag for each. |
| **`Replica` for a place, and `Mirror` for ordered work on both** (chosen) | Reading, saving, keeping, the charter, the ID and the refusal of a later format are each written once. A user of it states only its own rule, in a closure. |

The protocol of the records themselves stays in `store`, on the disk that the replica gives it, since the simulator must run it.

**What it gained.** One rule for errors, and one place for a new check: the refusal of a later format took one line for each kind of write. A track's own deadline is now one more `Mirror`.
It did not shorten the code. An earlier study had estimated 1,300 lines for this and for shore's log together. These files grew instead, from 506 lines to 705, with the ID and the check of formats. No rule could go, since a fault test pins each.

## A random ID is not enough

The plan was to replace the charter's time with a random ID. Reading the fault tests showed why that is worse. An operator moves a second place to a card by copying it, and the copy has the same ID.
Shore confirms a pause on the card, restarts with the card unmounted, finds the folder underneath with the ID that it expects, and goes on with the rollout.

| Identity | A plain copy | Two places founded at the same moment | `cp -a`, to move a place |
|---|---|---|---|
| The charter's time, as before | Told apart | Confused. FAT counts in 2 s, and a computer without a battery starts from the same time | No pause |
| A random ID | Confused | Told apart | No pause |
| An ID that changes at each start | Confused while the data folder takes no write | Told apart | No pause |
| The inode | Told apart | Told apart | A pause, and on FAT one at every mount |
| **The random ID and the time** (chosen) | Told apart | Told apart | No pause |

A note from 0.1.0 has only the time, and matches any ID, so the upgrade causes no pause. A copy made with `cp -a` and then used beside its original is still confused with it, as before.

## Saves

A save had five states and three flags. Two flags were one sequence, and are now `Effect`: undecided, accepted, in force. The third meant something only while a write was under way, and is now part of that state.
The five urgencies stay. Merging `Routine` into `Urgent` would make shore's routine notes take effect after 2 s on a hung disk, and not 15. Merging `Guarded` into `Refusable` would let an unsynced stage onto the air.
