# W1: a station whose few neighbours agree tells of no older rollback (open)

**Seen.** By an independent check, on the node's bench. Versions 2 and 3 were rolled back. A boat with version 2 ready heard every hello of a station that could not hear it, and
activated version 2 after its 20 s. It does not if that station is alone.

**Cause.** The later change to [A13](A13-doubt-without-its-cause.md): a station with one to four neighbours that all agree sends only the newest rollback. Without that change the test passes.

**Why it is open.** The change keeps two boats that agree within the air that `comparing_costs_what_is_lacking_of_the_window` allows. No mend that does both has been tried.

**Test.** `a_boat_in_doubt_is_told_why::and_of_the_one_before_it` is expected to fail.

**Meanwhile.** The boat has not seen the rollback, and reverts once some station hears it.
