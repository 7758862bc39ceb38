# C3: after a restart on a read-only disk, shore was dead and a boat deaf to its crew

**How it showed.** Shore left at every start with "Address already in use", so nothing recalled a sick release. A boat ran, but every command said that it did not.

**Cause.** The control socket was a file in the data folder, where the last run's could not be removed. The dashboard's token was such a file too, and without it there were no metrics.

**Fix.** A station also listens on an abstract socket, which commands try first. Each end asks the kernel for the other's user. If someone has taken the name, the station adds a random
ending, which commands find in `/proc/net/unix`. `control.sock` and `dashboard.url` are still made where they can be, but a start waits two seconds for each at most. `driftnet dashboard` asks the daemon.

**Tests.** `commands_need_no_data_disk`, in the daemons' tests.

**Cost.** One more socket and thread. A command in another network namespace than its station still needs `control.sock`.

**Not chosen.** A socket in the second place, which by default lies on the same disk; and one under `/run`, which needs root or systemd to set up.

**An independent check** ran shore as another user, with no `control.sock`. Root could command it, a stranger could not, and one who took three names delayed nothing. A stranger who
kept connecting made 9 commands in 100 say that shore was not running. A command now tries a full queue again for ten seconds, and none of 100 failed
(`or_has_filled_its_queue`; nobody else has checked the mend). Root still needs `control.sock` if `identity/` is not the daemon's user's.
A start on a disk whose syncs hang is open, as [P1](P1-no-start-while-syncs-hang.md).
