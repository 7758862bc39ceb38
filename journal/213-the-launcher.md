# The launcher, and Driftnet as its own tracks

**The problem.** Every fix to Driftnet meant a visit to 900 boats, and one valid but wrong port stranded a boat for good. Tracks already download, build, stage, judge and roll back.
But a daemon cannot be its own detector: it dies in the middle of `activate`, and if its successor is broken, nothing is left to go back.

## The options

These were weighed on paper. Only the chosen design was built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who goes back? | A parent process, which pings the daemon each second. | A launcher that only counts starts and then calls `exec`. Each switch would restart the unit, and so kill a detector that the daemon supervises. |
| What is a slot? | The name of a built release in the data folder. | A copy, which needs its own room, repair and crash-safe writing. |
| Who verifies a slot? | The packaged program, before every start, from the signed records in both places. | A hash in the launcher's file. That knows nothing of a rollback which was saved just before a power cut, or which only the second place holds. Signatures in the launcher would freeze the key rotations into it. |
| What follows a failed trial? | Always the fallback, which must reach shore before the next trial. | Three starts in a row, as boot loaders count. Three hangs would use up a model's 30 s, and the boat would hear no rollback between them. |
| One slot for program and config? | Two for each, in one list by age. | Pairs. Rolling back the program after a later config needs a pair that was never a slot. |
| What is shore's fresh answer? | The boat's number and random boot, in the missing-report list. | Any new list, which shows only that the boat hears. A message of its own, which needs its own flood, repair and backhaul. `polled`, which has room for 20 boats in 10 s. |
| How does the node know? | It does not. The daemon answers the two tracks' calls, and corrects the marks at its start to what really runs. | New states in the activator. |

The switch happens in `check`, because the activator already lets that take any time, and abandons it for a hold or a rollback. A failed `check` is already reported with its last line, and judged. So the verdict did not change.

**Detectors.** A daemon used to run `activate` at every start, which for most detectors is a restart. Under the launcher, each daemon leaves word of what is loaded, and the next skips that one call. A supervisor that spares a detector watches the launcher
in place of the daemon. The word is kept only in the launcher's memory, so it cannot outlast the detector's unit.

**A package installed by hand** replaces only version 1. Had the newer of the two won, shore's stages would no longer say what a boat runs, and a rollback could not bring it back.

**Formats.** Checking after a trial that the fallback can still read the data would be too late: the damage is done, and going back is then worse than staying. So the launcher tells the daemon the package's format, and the daemon refuses before it writes.

## What failed

- The search of every state of one run (27,000 states) found that a daemon which had to be killed after SIGTERM was started again. A timer was cleared as it ran out, and with it the knowledge that the daemon was leaving.
  The search across runs and power cuts visits 45,000 states. With a second release of the config, and before looking back was added, it visited 182,000 in 115 s, and found nothing more.
- A model's rollback took 25 s to reach a boat behind a relay when both tried a deaf program, most likely because their trials fell one after the other. A boat now rests for 20 s after a start or a rollback. The same test then took 15 to 16 s, and 20 s on a machine under heavy load. A hang costs 10 to 14 s.
- A wrong guess: that a wrong `neighbours` list makes a boat mute. Its reports go to the address that it has learned, so it passed its trial, though it no longer relayed. That is a documented limit.
- A recall's reason often lacked the boat's line, because a crowd's first alarms leave it out. Shore now keeps the last line that it was sent for the same failure.
- An independent check found that planned switches were reported as a crash loop, and that a config with another `strategy` passed its trial and then downloaded nothing. The launcher now says when a start is planned, and `publish` refuses that key and `radio.kind`.
- At a load average of 500, replacing a supervised detector failed for a minute, before any upgrade: "a process of an earlier command still runs". The supervisor had 1.3 s to search all of `/proc` twice. It now first kills the command's process group, and searches only if it still has children.
  Each start of the daemon searched `/proc` too, and at that load one trial took over 10 s to start, and counted as hung. The daemon now asks the kernel whether it has children first.
- Under QEMU a supervisor cannot adopt orphans, so a detector in the background died at its first load, and the ARM64 boat rightly did not keep its slot. `verify/mixed-fleet/run` passes with a detector that only keeps a log.
