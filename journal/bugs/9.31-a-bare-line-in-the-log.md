# 9.31: a request to the API puts a bare line into the daemon's log

**Found by** the outside check, on seed 9405.

**Seen.** After etcd had lost its data, two shores each wrote "Waiting, because ..." as plain text into a log of JSON lines.

**Cause.** The API's routes share their code with the commands, whose warnings go straight to stderr.

**Fix.** In a process that has a log, every such warning is an entry of it. The error with which the program exits still goes to stderr, since the log has closed by then.

**Test.** `in_a_daemon_a_warning_is_a_line_of_the_log`.

**Cost.** None.
