# A revert's load outlives its daemon

**The problem.** A daemon that was killed in a revert took its `activate` with it. Nobody then knew whether the fallback had loaded, so the
deputy stopped a sound detector at 20 seconds, and the next daemon stopped it again ([33.9](bugs/33.9-the-deputy-stops-a-sound-detector.md)).
[Entry 247](247-needless-stops.md) had named a record in memory as the best next step.

**The decision.** The supervisor of such a load sees it to its end, until half a second before the deputy is due. It notes a success in
`/dev/shm` before it tells the daemon. The deputy and the next daemon read that note.

| Question | Answer |
|---|---|
| How does the supervisor tell an abort from a death? | Both close the socket. To look at the parent would race, since a dying process closes its files first. So an abort now sends a byte. |
| Why note it even while the daemon lives? | The daemon can die between the answer and the dismissal of the deputy, or before the rolled-back version has left the disk. |
| What if the fallback is rolled back just as it succeeds? | An abort dismisses the deputy, and the next believes only notes that are later than itself. The next daemon checks the note against the rollbacks. |
| Why not "the detector has version N"? | Release 0.4.0 may run in between, and load more without removing the note. So the note names the rolled-back versions that the load has replaced, which stays true, and counts only while `current` still leads to what was loaded. |

**What is left.** If the service manager kills the supervisor too, there is no note, and a daemon that comes after the deadline runs `stop`.
So does one that finds `current` stuck on the rolled-back version, and one that cannot start. A `stop` that has succeeded is not noted, so
it may be repeated on a detector that is off.

**Not done for a move forward** (bug [1.12](bugs/1.12-what-a-restart-cannot-know.md)). The same note could spare a boat the step back after a daemon
is killed during `activate`. But such a load has no deputy and no deadline, and a version that ends the daemon must count as tried. After a
power cut there is no note at all, and that proof stands.

**Cost.** A dead daemon's `activate` can run on for up to 20 seconds. Each revert leaves one small file in memory until its version has been removed.
