# Shore with nobody awake

**The problem.** Shore may die between any two steps, or come back on last week's disk. It must carry on, and never sign two
records that contradict each other: two different cohorts of 3% would put 6% of the fleet at risk.

| Where the rollout's state lives | What goes wrong |
|---|---|
| A state file beside the records | Two writes for each step. A power cut between them leaves a stage that the file does not know of. |
| In the records, spread to the boats | Every pause and verdict would go to 1,000 boats, for good. |
| **The stage is read from the signed records, and the rest from the audit log** (chosen) | Nothing is written twice. An old disk loses orders, but no record. |

The audit log is a third kind of entry in the log that already holds the records, so it has their two copies and their reserved
space, and needed no new crash-safe code. Evidence is not saved at all: boats count their own soak and report again.

Three rules keep the signatures consistent:

1. Shore signs one record at a time, and a record spreads only once it is synced. Stages used to be signed for whichever
   command asked, so two commands at once could have drawn two cohorts. They now queue.
2. A save that fails may still be found on the disk later. So the next stage includes the boats of the last one signed, saved or not.
3. After every start, shore signs only rollbacks until it has heard a boat for 2 s and no neighbour's digest is strange. A
   boat that only claims to know more can stretch that to two minutes. Unlike a boat, shore never gives up waiting.

Rule 3 broke tests that staged a version with no boat switched on. They now let shore meet one first.

`a_power_cut_in_any_job_costs_only_time` cuts the power at five points in each of the first 14 jobs of a rollout. Each of the 70
runs ends as it should, with exact and nested cohorts.

## Cohorts

Shore knows no positions. But each report names the boat's lowest-numbered neighbour towards shore, which makes a tree, and in a
tour of that tree the boats behind one strait lie together. Canaries are taken at even steps along the tour. A plain random
draw of 30 would miss an island of 135 boats about once in 80 releases, and one of 36 a third of the time.

## In the lab

The simulator used to sign stages itself. It now gives shore the same orders as the command line does, and the history's
`stage` lines come from shore's own log in both modes.

The first demo with a real verdict ended the instant that shore signed its rollback: the fleet had been settled for long enough,
and the lab had not yet looked again. A newly signed record now unsettles the fleet at once.

| Scenario, seed 1 | Result |
|---|---|
| `good-then-bad`, `sim` | Passes. Version 2 runs everywhere after 724 s; version 3 runs on 30 boats, and its rollback is heard in 1.0 s |
| `rollback-under-load`, `sim` | Passes. Heard in 2.7 s |
| `bay-rollback-under-load-channel`, `rig` | Passes. Heard in 2.1 s |
| `bay-rollback-under-load-links`, `rig` | Meets its `[expect]` (2.2 s), but **fails**: the rig's radio ran late (p99 24 ms; 10 allowed). A second run, after the corrections, did the same (2.2 s; 49 ms) |
| `bay-good-then-bad-channel` and `-links`, `rig` | Each meets its `[expect]` (3 boats ran version 3; heard in 0.4 and 1.9 s), but **fails** the same way (14 and 42 ms) |

The rig runs shared a machine whose cores were all busy, and the first four came before the three corrections in [18](18-the-verdict.md)
were finished. [15](15-real-processes.md#the-long-scenarios) has the later runs.
