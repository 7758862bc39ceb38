# A deputy keeps the deadline for `stop`

**The problem.** The 30 seconds of a revert were kept by a daemon. If it died, they were kept by whatever came next, and each step had a timeout of its own: 20 s for each slot that the launcher verifies, no limit for root's look at the data folder, and 20 s for the start.
On a hung disk a rolled-back model ran for 61 s, or for good (bugs 3.1 and 3.2).

| Option | Result |
|---|---|
| One deadline for the launcher's questions, and the time spent passed to the daemon | It cannot reach a boat at sea, whose launcher stays old. Nor does it help there, since on a hung disk no slot verifies, and the old packaged daemon starts. |
| A start reads the note of the deadline | **Built.** It is all that there is where the service manager kills the whole unit. It helps only once a daemon has started. |
| A process that outlives the daemon | **Built.** It needs nothing of the launcher or the disk. Both cases went to 20 s. |

**The deputy** is a supervisor that the daemon starts whenever a `stop` becomes owed, and dismisses with one byte. If the daemon is dead when `stop` is due, the deputy runs it: at 20 s, again at 26 s if it failed, and once more with a long limit.
It bears the daemon's brand, so any later daemon, old or new, kills it before its first `activate` or `stop`, and it cannot stop a fallback that has loaded since. The track is out of the handover by then, so that `activate` is not skipped.

It does not wait for its socket to close. A daemon that is killed with a thread stuck on the disk keeps its sockets and its children, so the deputy looks whether the daemon's first thread is a zombie.
It leaves a daemon that is only frozen alone, since that one could wake and believe that its detector runs. The launcher kills such a daemon within ten seconds.

**The cost** is one idle process for each track while it reverts.
