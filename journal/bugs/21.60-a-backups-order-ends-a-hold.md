# A restored shore's old order ends a confirmed hold

**Found by** an independent check of backups and keys.

**How it showed.** A backup had the order `hold 0s auk`. After it, auk confirmed a hold of six hours. Shore was restored, and
the rollout key was rotated. The hold ended, and auk changed its model.

**Cause.** Shore repeats an order until the boat confirms that very number, and a boat takes any order under a new key. The fix of
[21.12](21.12-an-older-order-ends-a-hold.md) covered only a later order that shore still knew of.

**Fix.** The log's state notes which orders came from a backup. Shore lists such an order only for a boat that has reported an
earlier one, or none.

**Considered.** A boat could refuse a lower number under a new key, or shore could drop every order that a boat has passed. Either
would let a thief's number, chosen a little ahead of the clock, outlast the operator's `hold 0s --all`. Dropping the order only
once the boat has reported loses the race with a boat that hears the list first, which is what the test plays.

**Cost.** An order from a backup that a boat never had now reaches it only after that boat's first report.

**Test.** `nor_does_one_from_a_backup`.
