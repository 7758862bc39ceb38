# 750. The outside check learns a fleet's daily work

## The problem

Nothing that came after 0.3.0 had been held to its promises on real daemons under faults: shore's checkpoint, holds with wrong clocks,
other traffic, orders about the air, several radios, the history, two people and `may_switch`. Each had been tried by hand for half an hour, mostly alone.
A run also printed how late it was, but left the reader to judge that, so failures had been put down to the load with no evidence.

## What was built

Four kinds of run, in `verify/outside-check/daily`, with 24 checks. They extend the run `tracks`, so its checks of Kestrel's five promises judge them too,
and each new feature is crossed with two tracks, kills, pauses, cuts and power cuts. [The list of runs](checks.md#daily-work) has the results.

| Choice | Rejected | Why |
|---|---|---|
| Four kinds, each with several features | One kind with all | Shore's wrong clock voids the history's times, and an image takes away a part of the audit log. Together they would leave little to demand. |
| A power cut gives a new boot ID and a time namespace | The same boot, as before | Holds, pauses and the history all treat a reboot apart from a restart, and the older runs only ever restarted. |
| The boot ID comes from the preloaded shim | A mount namespace for each daemon | It would keep the other stations' disks mounted through their power cuts. |
| Clocks are wrong by whole days | Any offset | The check can then undo the error in each log line without knowing when a clock jumped. It misses a fault that needs a small error. |
| Other traffic is told by `radio.counters` | Real traffic on interfaces | The relay has no collisions, so real traffic would show no more. `verify/gate` tests the interface's counters. |
| Unit tests on made-up stories of three boats | Forging a saved record, as the older tests do | A story shows in one line what a check turns on, and all of them run in under a second. |

A run now says that it was starved if the check or its relay was over a second late, which is the slack that the checks allow, or if a daemon
waited for a core for half of a second. It gives the times in the checks' own terms. No check reads that.

## Wrong guesses

- **The first image of shore never reached the checkpoint.** It put back a copy of `bookmark.json`, which shore knows by its time of birth, so shore entered a
  restore before it had heard a boat. Every check passed, and showed nothing. A hard link keeps that time, as a real image does.
- **The check's power cuts had always spared the deputies.** Four runs each stopped a detector for nothing, 20 s after a rollback, on the boot after a cut.
  The next daemon could not have known that time so well. The deputy had lived through the cut. A cut now ends all that a boat's daemons have left, and a kill still does not.
  Some needless stops of earlier runs may have had this cause.
- **The history's ranges can be open.** A boat that reboots before shore has dated its journal gives only a latest time. The check first read such a span as lasting for ever.
- **A crew's hold covers one track,** and shore's covers all. The check first took both to cover all.
- **The run first waited for every journal.** A boat sends each piece once, and shore learns of a loss only from the next, after a wait that doubles. One boat of 18
  was six minutes behind. No time is promised, so the check now demands every load up to the time that shore says it knows, and "unknown" after that.

## What it does not show

- What yielding saves, or any speed. The relay takes no time and has no collisions. The share that a station takes is counted from its own symbols alone.
- The new features with several shores, the launcher, rotations, captured boats, or boats that lose a disk.
- The gate, a lease on all the air that lapses, or a boat that needs bytes during a pause.
