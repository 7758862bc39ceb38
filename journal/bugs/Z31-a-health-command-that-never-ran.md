# Z31: a `health` command that never ran recalls a good version

**Seen.** By an independent check, on real daemons. Eight of nine ran out of file descriptors just after a good release had gone to all. Shore recalled it 22 s later, with every score as it had been.

**Cause.** The rest of [A8](A8-blamed-for-the-computer.md). A command that cannot be run should blame no version, but for `health` it counts as one that failed.

**Fix.** A `health` command that cannot be run is no sample. It is no failure, and covers no soak. It is tried again at the next period.

**Test.** `a_health_command_that_cannot_be_run_blames_no_version` failed before.

**Cost.** A release that keeps the command from starting, say by exhausting the computer, was no longer recalled for that. Its boats never soaked, so the rollout was only held. See below.

**An independent check** ran two real boats whose `health` could never be run. The canary switched, and for 90 s shore neither promoted nor recalled a stage with a soak of 5 s. Its status named the command.

## The release that keeps it from starting

**Fix.** Shore tries it out, as it does with restarts (`unscored.rs`). If for a minute most of the newest staged boats cannot run the command, and the other boats can, it stages a few more.
If most of those then cannot either, all such boats count as fallen, on any version, and the usual rules decide. It knows them by the diagnosis, which now also tells of a command that the daemon had no descriptors to begin.

**Tests.** `a_version_that_keeps_health_from_starting::is_recalled_once_it_has_done_so_on_a_few_more_boats` failed before. The next two there guard the other side.
`unless_that_happens_again_on_a_boat_that_is_staged_to_find_out` plays it on real daemons.

**Cost.** A few more boats get the release. A good one is recalled if most of the canaries run short, and then most of the added boats, while the other boats do not. Where the operator signs the stages, shore alerts after that minute and adds none.
A shore that restarts between the two steps adds boats once more.

**An independent check** broke it (V34). The whole fleet ran short, and the other boats said so only when they were polled. Twelve of 200 were too few for a storm, and the good release was recalled at 150 s.
Shore now also counts among just the boats that it has heard since the stage. `nor_if_the_other_boats_say_so_only_when_they_are_polled` failed before. That mend has not been checked by anyone else.

**What cannot be fixed.** With no boat left to add, shore only alerts. A release that stops the command on every boat gives the reports of the first story above, in which the release was good.
`one_that_went_straight_to_every_boat_is_recalled_too` is expected to fail.
