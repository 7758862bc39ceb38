# An old data folder's ended hold moves a later one to the older version

**Found by** an independent check of holds and inherited commands, on real daemons.

**How it showed.** An old `data/` had a hold of the crew's, and the second place was slow to say that it had ended. Shore's later hold
then kept the boat on the factory model.

**Cause.** The first lease's version stayed when a later lease replaced it.

**Fix.** The version goes with its lease.

**Test.** `a_lease_that_turns_out_to_have_ended_names_no_version`.
