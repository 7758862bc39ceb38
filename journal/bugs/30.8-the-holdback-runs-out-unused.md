# The holdback runs out while no boat runs the version

**Found by** an independent check of the manual, on real daemons.

**How it showed.** The last stage was signed while `may_switch` said no, and the window opened once `--hold-back-for` had passed. The
held-back boat switched eight seconds after the first, so nothing was left to compare with.

**Cause.** The time ran from the signing of the stage.

**Fix.** The countdown stands still unless most of the other staged boats in contact run the version or a newer one.

**Test.** `the_holdbacks_time_runs_only_while_most_other_boats_run_the_version`, in `parts`.
`a_holdback_is_named_when_the_rollout_is_complete_and_its_end_adds_no_other_boat` expected the logged end to be the holdback's length
after the signing, which is this bug. It now expects that length after most boats have switched, to the same second.

**Cost.** A holdback lasts longer by the time that half the fleet takes to switch, and by any time in which shore hears no boat.
