# W1: a station whose few neighbours agree told of no older rollback

**Seen.** By an independent check, on the node's bench. Versions 2 and 3 were rolled back. A boat with version 2 ready heard every hello of a station that could not hear it, and
activated version 2 after its 20 s. It did not if that station was alone.

**Cause.** A change to [A13](A13-doubt-without-its-cause.md): a station with one to four neighbours that all agreed sent only the newest rollback, to keep within the air that `comparing_costs_what_is_lacking_of_the_window` allows.

**Fix.** It sends every rollback since the newest version that is staged for all, up to 14, and one of the next three in turn. Its inventories pay for that: while all agree, they name 6 older records in place of 48.

**Tests.** In `a_boat_in_doubt_is_told_why`: `and_of_the_one_before_it`, and `and_of_all_since_the_last_rollout_that_a_frame_holds`.

**Cost.** That test's pair spends about 37,500 bytes in ten minutes, where it spent 35,300. After a run of rollbacks with no complete rollout, a pair spends 8,000 more for each.
If a thief makes two digests alike, an old record is found up to eight times later.

**What is left** is A13's: a boat that has also missed a complete rollout is told only of the newest, and of the next three in turn.
