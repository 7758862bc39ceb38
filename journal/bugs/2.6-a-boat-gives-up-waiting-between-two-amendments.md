# 2.6: a boat gives up waiting between two amendments

**Found by** the outside check, on seed 9504.

**Seen.** A boat with old disks ran a rolled-back version beside neighbours that had the rollback.

**Cause.** It asked for one amendment for each listing that it heard, some five seconds apart, and its wait ended
regardless.

**Fix.** It keeps the listing, and asks for each amendment when the one before has come. Each verified amendment begins
the wait again, for two minutes in all, and puts off a move forward as a rollback does.

**What failed.** At first only the wait of 20 s was extended, and the test ran the model after 15 s. A rotation makes a
boat suspect its detector, and that path loads after 8 s. It waits too now, and `stop` keeps the suspicion's deadline.

**Tests.** `a_boat_that_missed_changes_of_keys_catches_up_first`.

**Cost.** Someone who drips true amendments can keep such a boat without a model for two minutes, once.
