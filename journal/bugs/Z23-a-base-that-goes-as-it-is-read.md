# Z23: `publish` did not say that its base had been rolled back

**Seen.** By an independent check, in run 7041 of the outside check. Shore heard the rollback of the base while `publish` read it, and removed its folder. `publish` refused, as it should, but said only "No such file or directory".

**Cause.** Only the wait for the base looked for a rollback. No later reading of it did.

**Fix.** When shore's copy of the base cannot be read, `publish` asks shore whether that version is rolled back, and if so says to publish again from another.

**Test.** `nothing_waits_for_what_is_gone::publish_says_so_if_its_base_is_rolled_back_as_it_reads`.

**Cost.** None.

**An independent check** read the fix and found no fault. Only a command that has already failed changes its words.

**A later check** held a real `publish` up at 18 of its reads of the base, from the 1st to the 80th, and rolled the base back meanwhile. Each time it said so, exited 1 and published nothing.
