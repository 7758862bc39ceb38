# A reused number clears a boat that has heard a list and not the rotation

**Found by** an independent check of rollouts, on real daemons.

**How it showed.** A boat was away on a bad version 2. Release 0.2.0 withdrew that, and gave its number to the fix. For 70 s
the boat only heard, and then it was only heard. The upgraded shore took it off `unreverted`, though it ran the bad model.

**Cause.** A report names the number that a boat runs, and not the release. For a reused number, shore takes any report that
names a later list as proof ([21.1](21.1-a-rotation-frees-numbers-and-forgets-rollbacks.md)).

**Fix.** A report already names the stages that its boat keeps baselines for, and a boat can take a stage of the new release
only once it has the rotation. So a boat that runs the number is cleared only if it names such a stage that includes it, or
if shore has seen it drop the number. A boat that is about to switch to the number must name any of those stages. No format
changes, so this holds for boats on 0.2.0 too.

**Cost.** A boat on the new release is listed again if a later rotation voids that release's stages, until it is staged anew.
After a restart of shore, a boat that is still downloading an unstaged release with a reused number is listed until it has it.

**Test.** `a_boat_that_names_a_reused_number_must_show_that_it_means_the_new_release`, in `parts`. It fails without the fix.
