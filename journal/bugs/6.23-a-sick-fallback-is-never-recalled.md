# A sick version that a rolled-back fix interrupted is never recalled

**Found by** an independent check of releases that follow one another, on real daemons.

**How it showed.** Version 2 scored 0.10 on all eight boats. Before the verdict, version 3 was staged to all, and then
rolled back. Back on version 2, the boats gave no score for five minutes, and after that shore only alerted. Release
0.2.0 does not recall it either.

**Cause.** A revert calls `forget_troubles` (`verdict`, `logbook/mod.rs`), which drops the fall although it began on the
version that the boat returns to. `note_sample` waits for the detector to settle, and then dates the fall from before
the switch, which accuses nobody.

**Fix.** A boat keeps the date of each version's fall, and whether it finished the soak ([entry
312](../312-a-boat-remembers-each-version.md)). If its scores stay low after a revert, the fall gets its old date, or
one within the unfinished soak. After a good soak it still accuses nobody.

**Test.** `a_revert_takes_up_the_first_soak_of_a_sick_version`, in `verdict`, `a_boat_remembers_each_version`.

**Cost.** A storm that lasts through a rollback can recall a fallback whose first soak was cut short. The recall waits
for the five minutes in which a moving average may recover. A boat on 0.2.0 still has the bug.
