# The holdback runs out while no boat runs the version

**Found by** an independent check of the manual, on real daemons.

**How it showed.** The last stage was signed while `may_switch` said no, and the window opened once `--hold-back-for` had passed. The
held-back boat switched eight seconds after the first, so nothing was left to compare with.

**Cause.** The time ran from the signing of the stage.

**Fix.** The countdown stands still unless most of the other staged boats in contact run the version or a newer one.

**Test.** `the_holdbacks_time_runs_only_while_most_other_boats_run_the_version`, in `parts`.

**Cost.** A holdback lasts longer by the time that half the fleet takes to switch, and by any time in which shore hears no boat.
