# Four small faults of the commands

Each has a test that we saw fail without its fix.

| Fault | Cause | Fix | Before | After |
|---|---|---|---|---|
| Without a majority, a refusal came late | Only the first order in the queue could be given up, and one that has been sent to etcd waits 30 s | Each order has its own deadline | 30 s | 12 s |
| `logs` succeeded with no log | The log's file was not synced, while the entry that counts the boat as answered was. The command looked for a missing log only among several shores | The file is synced, and the command always looks | Exit 0 | Exit 8 |
| `new-track` held a whole model in memory | The bundle was built in a buffer | The bundle streams to its file | 754 MB | 162 MB |
| `doctor` passed a command's colour codes to the terminal | It quoted the output of `health` as it was | Every finding is escaped | | |

The memory is the peak for a random model of 600 MB, in one run of each program on 32 cores.

Syncing a boat's log does not close the gap, since the entry can still reach the disk first. We chose not to make the entry wait for the file: that would add a confirmation between the daemon and shore, for data that a boat can send again. The exit code is what keeps the answer true. Its test keeps the file from being written, and does not cut the power.

No test showed that a hold ends on time across a restart of shore, because a simulated shore loses its wall clock when it restarts. The behaviour was right. A new test restarts shore three times in a hold of 600 s, and checks the time left in status and in the signed list. With shore's clock made to start from zero, that test finds 600 s left where 400 are due.
