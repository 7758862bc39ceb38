# A7: a command run as root locked the daemon out of its records

**Seen.** `doctor` or `recover`, run as root before the first start, made both copies of the log root's. The daemon then saved no
record and took no release, and the doctor said `ok`.

**Cause.** Whoever opened the data folder made what was missing in it. Only the lock was given to the folder's owner.

**Fix.** `doctor`, `recover`, `boat` and `shore`, run as root, first become the owner of the data folder (`owner.rs`). That covers every
file that they make, in any of the station's folders, and root follows no link that the daemon's user has left. A station that has the
fault already mends it at its next start, by putting its own copy in the place of each log that it cannot write. The doctor tries
each file and folder that the daemon writes.

Handing each new file to the owner was considered. It would have let that user have root make a file for it anywhere, through a link.

**Tests.** `root_locks_no_daemon_out`, on real daemons. They need root.

**Cost.** A daemon that is started as root on another user's folder now runs the detector's commands as that user, with only the
folder's group. To run it as root, let root own the folder.

**An independent check** tried odd owners. A second place of another user's held: `recover` warns, and the doctor says PROBLEM. Three things broke. Root stayed root, and left files of its own, where only the last good config named the data folder, and where the folder lay under one that only a group may enter; there the doctor said `ok`. And the fix kept a daemon that runs as root from starting, if `data/` had been copied with another owner and the keys were root's. Now the last good config counts, root takes that group too, and such a daemon stays root. Each has a test in `root_locks_no_daemon_out`, seen to fail. Nobody else has checked these mends.

**A second independent check** ran a daemon as root, with keys of root's, on another user's data folder. It, `recover` and `guard` worked. `doctor` becomes that user, and says PROBLEM of the keys and the second place.
