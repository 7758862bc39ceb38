# Z31: a `health` command that never ran recalls a good version

**Seen.** By an independent check, on real daemons. Eight of nine ran out of file descriptors just after a good release had gone to all. Shore recalled it 22 s later, with every score as it had been.

**Cause.** The rest of [A8](A8-blamed-for-the-computer.md). A command that cannot be run should blame no version, but for `health` it counts as one that failed.

**Open.** Test: `a_health_command_that_cannot_be_run_blames_no_version`.
