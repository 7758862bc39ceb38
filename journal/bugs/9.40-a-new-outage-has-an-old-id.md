# 9.40: a new outage had the id of an old one

**Found by** an independent check of several shores.

**Seen.** Two outages of one boat had the same `id`, if shore was restored between them or had missed the first. A
receiver would drop the second.

**Cause.** The fix for [9.6](9.6-each-shore-makes-its-own-id.md) told outages apart only by a count that each route kept
for itself.

**Fix.** The id also comes from the entry since which the log lists the boat as stopped. With no such entry it comes
from the boat's report, and with no report from the time. A repeated page is better than a lost one.

**Not chosen.** The report alone. A shore that was down for a moment has a later report than the others, or none.

**Tests.** `a_shore_that_knows_nothing_of_one_outage_gives_the_next_another_id` and the one after it, in
`notify/triggers.rs`.

**Cost.** One of several shores waits up to 15 seconds for the entry before it notifies.

**What is left.** The id of `unreverted` still comes from the boats' names, the rolled-back version and a count.
No id names the fleet. Two fleets that we started together, with a boat of the same name stopping at the same moment,
gave that stop one id.
