# 20.31: the supervisor killed by a bare process number

**Found by** reading the supervisor, after a daemon in the outside check got a SIGKILL from an unknown sender.

**Seen.** Only that once. Nothing shows that the supervisor sent it, so this fix removes a suspect and does not explain that death.

**Cause.** The supervisor found a process in `/proc`, checked that it was older than the search, and then signalled its number. If the supervisor was held up between the last two steps, the process could end and a stranger get its number.

**Fix.** It opens a pidfd first, then checks the age, and signals through the pidfd. Only where no pidfd can be had, as in a sandbox that forbids the call, does it signal the number, since a detector must not live on for that.

The other signals were read too, and left alone. Each goes to a child that has not been reaped, or to a group with such a member, so its number cannot pass on.

**Test.** `a_stranger_that_takes_over_a_number_is_not_killed` hands the number to another process during the check, in a PID namespace of its own. It needs root.

**Cost.** Two more system calls for each process that is killed.
