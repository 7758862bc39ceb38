# 14.152: `doctor` says to stop a daemon that is only slow to start

**Found by** a check of the manual, which ran the tutorial on a busy computer.

**Seen.** `driftnet shore &` and then `driftnet doctor` gave `PROBLEM disk: another driftnet is already running; stop it first`, and exit code 1.

**Cause.** `doctor` asked the daemon twice, a second apart, and then opened the data folder itself. A daemon takes that folder's lock
before it answers, so any start of over two seconds looked like a second daemon.

**Fix.** A lock that is taken means that a daemon is there. `doctor` goes on asking it for a minute, and then says that it does not answer.

**Test.** `a_daemon_that_is_slow_to_start_is_no_problem`.
