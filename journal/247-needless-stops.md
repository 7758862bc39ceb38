# The stops that look needless

**The problem.** The outside check's commonest complaint was a `stop` of a detector that did not have the model in question, nearly always just after a daemon's start.
We set out to remove the shared cause. We found it, and **changed nothing**: each way to remove it either adds a rule or lets a rolled-back model run past its 30 seconds.

## The runs

All are of 343d066b, on real daemons, at a load of up to 250 on 32 cores. The first six seeds had each shown such a stop before. A seed does not fix the timing, and only one showed it again.

| Seed | Work | Stops | Excused as unsure | Called needless | Also broken |
|--:|---|--:|--:|--:|---|
| 9327 | `capped` | 16 | 2 | 0 | |
| 9342 | `capped` | 11 | 4 | 4 | |
| 9329 | `forgetting` | 12 | 10 | 0 | |
| 9333 | `forgetting` | 9 | 9 | 0 | A sound boat was called unhealthy |
| 9357 | `by-hand` | 3 | 1 | 0 | |
| 9376 | `by-hand` | 6 | 3 | 0 | |
| 24701 | `by-hand` | 12 | 4 | 0 | Status once left out a boat that ran a rolled-back version |
| 24702 | `by-hand` | 12 | 4 | 0 | |
| 24703 | `forgetting` | 9 | 4 | 2 | |
| 24705 | `keys` | 14 | 6 | 0 | |
| 24707 | `forgetting`, 240 s | 21 | 19 | 0 | [Damage that lasted](248-a-forgotten-fallback.md), and a sound boat was called unhealthy |
| 24709 | `forgetting`, 240 s | 22 | 11 | 1 | |
| 24711 | `forgetting`, 240 s | 23 | 15 | 3 | Damage that lasted |

Of these 170 stops, 153 came within ten seconds of a start. The two complaints about shore were not examined here.

## The cause

**A daemon that has just started cannot ask its detector what it has.** It knows only its two places, and either may be an old copy, or may have refused a write.
So it must act on the worst history that fits them. The check knows the true history, and judges by that. We read the ten stops above, and the one in an earlier record of 9376.

| Stops | What happened | A history that leaves the same disks, and needs the stop |
|---|---|---|
| 9376, earlier | The boat ran version 3, and heard the rollback of 2 at a start. It was paused for 22 s before its first load. | It had fallen back to 2 by `activate_folder`, on a disk that took no writes. |
| 9342, all four | Every model was corrupt, and the detector had been stopped. Three starts each stopped it again, and the last repeated that after 20 s. | It had loaded version 2, which was then corrupted, and the detector had restarted on `current`. |
| 24703, 24709, and two in 24711 | Both places were put back to a copy from between a rollback and the next load. | The daemon was killed at the moment of the copy, and stayed down. |
| 24703 | The second place alone was put back to such a copy. We infer that its old note of the deadline made the next rollback overdue at once. | The data folder had refused the note, and neither log had taken the earlier rollback. |
| 24711 | The daemon was killed 10 ms after `stop` had succeeded, and the next start repeated it. | That `stop` had hung. |

Five of the eleven stopped a detector that had no model, and so cost nothing. Five of the other six needed a place to be put back, within one boot, to a copy from those few seconds.

## The options

| Option | Result |
|---|---|
| At a start, leave out the versions that are older than the last one loaded | **Tried.** It is aimed at the first two rows. In the first row's other history, with an `activate` that hangs, the rolled-back model still ran after 1,000 s. It is off after 27 s today. `a_fallback_whose_load_left_no_trace_on_the_disk_is_stopped_in_time` now plays that history. |
| Try the first load before an overdue `stop` | Not built. A load may hang, and the time is already spent. |
| Note the time of each load, so that one place can overrule the other's stale note | Not built. It would remove one stop in eleven, for another file, a wait for both places, and a way to replace the stale note. That is a rule for a single story. |
| Keep what the detector may have, and the deadline, in memory that lasts for one boot, such as `/run` | Not built, and the best next step. Such a file cannot hang or be put back, so it would answer all but the last row. But a daemon without the package has no such folder, and a container that restarts loses it while the detector may live on. Today's notes would have to stay as its fallback. |
| Let a command of the detector's say which model it has | Not built. It removes the cause outright, but every user would have to write that command. |

The option that was tried added this to `Track::new`:

```rust
let newest = contents.marks.iter().rfind(|(_, mark)| *mark == Mark::Loaded).map(|(it, _)| it.version);
let good = installed.last_known_good(ledger).map(|it| it.version);
may_have.retain(|it| Some(it.version) >= newest.min(good));
```

**A wrong guess.** The first record suggested that the suspicion of older versions was a plain oversight, and the whole cause. It is deliberate, and explains five stops of eleven.
