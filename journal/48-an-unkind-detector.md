# 48. An unkind detector

An independent check ran real daemons with detectors that misbehave. The lab's stand-in always loaded what it was given, so none of
this had shown.

| The detector | Before | Now |
|---|---|---|
| Refuses every fallback, or hangs | Ran the rolled-back 3 after two minutes. No `stop`. Boat and shore said 1 | Stopped, once. Both say so |
| Had loaded 4 when its rollback came, and refuses 3 | Ran 4. Both said 3 | Falls back to 2 |
| Loads `current`, on a read-only disk | Reloaded the rolled-back 2. Both said 1 | Stopped. Both say so |
| Is loaded under `timeout` | Loaded 2 after the revert | Stays on 1 |
| Is checked under `timeout`, for 40 s, with a limit of 5 | Passed | Fails at 5 s |
| Has a `check` that alters the model | Was checked without end | Checked three times, and the version fails |

With the data folder frozen by `fsfreeze`, a running daemon stopped the detector 20 s after the rollback was signed, and one that was
starting did so after 20.0 s. Both were on the fallback a moment after the thaw.

## What was wrong

One field, `running`, meant both "what the detector has" and "what we last told it to load". And `stop` was a step of a change, so it could
take the place of only one other step, the verifying of a fallback. It was not even considered while a record was being saved.

Now `rollout/detector.rs` keeps what is known: the one version that the detector has confirmed, and all that it may have. A command that
fails or is aborted adds to the second and empties the first. If one that it may have is rolled back, a deadline runs. It asks nothing of the disk.

## When to stop

| Option | |
|---|---|
| At 20 s, whatever is running | Aborts a fallback that took 6 s to verify and needs 15 s to load, and the revert then takes 35 s |
| At 26 s, whatever is running | Aborts one that took 22 s to verify and needs 5 s, and the revert takes 31 s |
| **At 20 s if the detector is idle, and at 26 s if it is loading** | Keeps both. Once it is stopped, a late fallback is in no hurry |

These figures are arithmetic, not measurements. A daemon that starts in the middle of a revert stops the detector at once. The time gone
cannot be kept on a disk that is stuck, and a daemon killed every 15 s would otherwise never reach its deadline.

Our first try took every version with a `Tried` or `Failed` mark for one that the detector may have after a restart. The shuffled test
objected, and rightly: marks outlive folders, so a slow boat would have been stopped at every start for a dud of long ago. Now the folder
stays until the detector has confirmed another, and only marked folders count. If the shelf is full, a folder that is not rolled back gives
way, and a restart then forgets it.

Two checks said that `stop` is never run early: that test, and the outside check. Each now allows it as a daemon's first command, for a
rolled-back version. The test also counts the 20 s from the rollback's arrival, no longer from the end of its save.

## A disk that will not move `current`

| Option | |
|---|---|
| Call `activate`, and tell people to load `$DRIFTNET_MODEL` | What we had. All four of our own recipes got it wrong, and nothing can detect that |
| Keep `current` on a memory file system | Works for any detector, but adds a second link to every boot and every container's mounts |
| **A command of its own, `activate_folder`; without it, `stop`** | Safe by default, and a detector that can do better says so |

A swap to where `current` already points now succeeds without writing. Otherwise no boat could have started on such a disk.

## Processes that get away

| Option | |
|---|---|
| A process group | What we had |
| A cgroup | Needs delegation, which the unit's sandbox and most containers lack |
| A PID namespace | Needs user namespaces, which the sandbox forbids |
| The daemon as subreaper | Cannot tell whose an orphan is, and dies with the daemon |
| **A subreaper for each command** | Needs no privilege, and outlives the daemon long enough to clear up |

A tag in the environment covers a supervisor that is killed too. A process escapes only if it also emptied its environment and lost
its tagged parents. `/proc` is read only when something is left over, and once at a start.

What a successful `activate` leaves may be the detector, so killing it would make the status false. Sparing it for good would let a late
loader undo a revert. It lives until the next `activate` or `stop`.

`health` is over when its process ends, not when its pipe closes. We also found that only the *first* 64 kB of its output were read,
though the score comes last.

## Not done

The swarm does not draw these faults: it cannot yet tell which versions a refusing detector has condemned, so it would not know when a
fleet has settled. A shuffled test of one boat draws them instead. ([It does now](64-a-wider-swarm.md).)

An `activate` that alters the model is found only by the scrub. The boat then falls back, mends the model and returns, twice in 150 s
with a small one, and without end. It cannot be told from a disk that keeps rotting.

## After an independent check

A second check on real daemons found promise 2 still broken, in five ways.

| Seen | Cause | Now |
|---|---|---|
| After a restart in mid-revert, a withdrawn version still ran at 70 s. A version whose folder was lost was never stopped | The disk is how a start knows what the detector may have, and two things erased that early: a rotation dropped the manifest, and opening the store dropped the mark of a missing folder | Only the removal of a version erases it, and that waits for the detector |
| A daemon that could not start never ran `stop` | It did so for one kind of error, in one step of starting | Any start that fails or hangs runs it, unless the disk shows that there is no need, or another daemon holds the folder |
| A log on a frozen disk held up `stop` | The protocol loop wrote the log itself. The commands shared its stdout, so a `stop` that prints would have blocked too | A thread writes each |
| A process with an empty environment outlived a killed supervisor, and loaded the rolled-back model | Only the tag could find it | The daemon is a subreaper too, and kills every child that it did not start |
| One failed `stop` left the model on for 42.6 s | Only the first `stop` broke into an `activate` | A retry does too, at 26 s and 28 s |

We weighed a simpler rule for the first: after a start the detector may have anything, until it confirms a version. But a boat never forgets a
rollback, so every start would then begin a revert, and stop any sound model that takes 26 s to verify and load. For the same reason a port that
is taken does not by itself stop the detector: a radio may appear late.

`tracing-appender` has a writer that never blocks, but a kill then loses the last lines, and the checks go by those. Ours waits up to 50 ms for a
line while the log keeps up, and not at all once it is behind. The protocol loop has two other waits: up to 2 s for an aborted command to die, and
the watchdog's datagram to systemd, which blocks only if systemd has stopped reading. We left both.

An `activate` that alters the model is still left undone. We gave a version up the third time that it was found damaged within ten minutes of
loading, and took that out again: in the swarm's seed 162 a bad disk corrupted a good release three times, and the boat condemned it. Verifying after
every `activate` would tell the two apart, at the cost of another reading of the model.

Two checks had been eased too far. The outside check excused a `stop` as the first command after any start; it now does so only until the boat has
run another version for 5 s. The lab let a boat fall past a version if its detector had ever misbehaved and any rollback had come; now the rollback
must concern the detector, and the detector must be unable to load during that revert.

A test of `health` failed on a loaded machine. The boat had reported its new version before the first sample, and a score was no news, so shore
would have waited for the end of the soak or the heartbeat. Gaining or losing a score is now news.

That moved a few frames in a test with a polluter, where a release then took 199 s against a limit of 120. The fault was older. What a banned
polluter had already sent spoilt other chunks, and the honest neighbour that finished them was banned for 3, 12, 48 and 100 s. Now a banned signer's
share is dropped first, and nobody else is blamed. That run takes 21 s, and the worst of 172 seeds 33 s. Before, one seed in 108 took longer.

A withdrawn manifest stays in the log for good if the daemon restarts before its version is removed. It does no harm there.

## What was left

**A needless `stop`.** A start took every marked folder for one that the detector may have, but a mark reads the same whether `check` or `activate` had the
version. The outside check saw sound detectors stopped in each of three runs: for a version that was only checked, and for one that had been refused, replaced by
the fallback, and then built again as an ingredient.

| Option | |
|---|---|
| Remove the folder sooner | A kill can always come first, and an ingredient must stay |
| More kinds of mark | Three of the four would need a twin, and the second case would remain |
| **The log lists the versions that `current` has pointed at since one last loaded** | The swap writes it first, so it is exact. A fallback needs no write, and so a revert is no slower |

**An `activate` that alters the model.** The boat loaded such a version 61 times in an hour. It now waits before it returns, from the third time on and twice as long
each time, as it does for a model that brings the computer down. Nothing is given up, so seed 162's bad disk costs 30 s. The activator's usual backoff would not do: it ends at
two minutes, and a success resets it. An `activate` that alters *every* model still reloads once in a round of the scrub. To pause then, the boat would have to run a model that it knows is damaged.

**A process with no tag,** once the daemon and its supervisor have both been killed, still escapes, and the promises now say so. A resource limit could serve as a tag that
`env -i` does not clear. We did not build that: systemd already closes the gap, and nothing would look for the process until a daemon starts again.

**The outside check's rule for trying again** was reviewed by someone who had not changed it. Of 300,000 random records, the new rule flags all 106,584 that the old one does, and
25,905 more. It is also stricter than the daemon, which goes on offering a new version, with backoff, while the detector refuses its fallback. The check's detector refuses a fallback
only if a command times out, so no run has met that.
