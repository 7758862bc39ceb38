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
