# A release that crashes its boats escapes while they wait for the next

**Found by** an independent check of what boats run and what shore concludes, on real daemons.

**How it showed.** Version 2 crashed its four boats twelve times each, while they waited for a safe moment to take version 3. There was no
recall and no alert. Holds had the same effect.

**Cause.** Shore moved every crash since a newer stage to the newer release, whose trial then ignored the waiting boats.

**Fix.** A boat counts a crash against a staged release only if it was trying that. Shore moves just those. A boat on 0.4.0 counts them
all, so while it waits, is held or awaits its turn, shore moves none from that time. A death is likewise held against the version that
the boat ran. [Entry 820](../820-staged-is-not-loaded.md) has the design.

**Tests.** `so_do_boats_that_keep_crashing_meanwhile` and
`boats_that_die_while_they_wait_for_the_next_release_recall_the_one_that_they_run`, in `verdict`. The older
`so_do_their_crashes_as_they_load_it` crashed boats that never tried the newer release, which now rightly accuses the older one. Its boats
now begin the load before each crash, as its name says, and it asserts what it did.

**What is left.** A boat runs `check` again after each start. Crashes that all strike within that `check` count against the new version.
