# Z31: a `health` command that never ran recalls a good version

**Seen.** By an independent check, on real daemons. Eight of nine ran out of file descriptors just after a good release had gone to all. Shore recalled it 22 s later, with every score as it had been.

**Cause.** The rest of [A8](A8-blamed-for-the-computer.md). A command that cannot be run should blame no version, but for `health` it counts as one that failed.

**Fix.** A `health` command that cannot be run is no sample. It is no failure, and covers no soak. It is tried again at the next period.

**Test.** `a_health_command_that_cannot_be_run_blames_no_version` failed before.

**Cost.** A release that keeps the command from starting, say by exhausting the computer, is no longer recalled for that. Its boats never soak, so the rollout is held, and alerts.

**An independent check** ran two real boats whose `health` could never be run. The canary switched, and for 90 s shore neither promoted nor recalled a stage with a soak of 5 s. Its status named the command.
