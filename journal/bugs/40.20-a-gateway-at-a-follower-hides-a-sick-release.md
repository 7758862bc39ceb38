# 40.20: a gateway that reaches only a follower hides a sick release

**Seen.** By an independent check of clients and connectors, with no fault at all. Three sound shores had a gateway whose network
reached only one of them, which did not lead. A release that scored 0.2 went to the boats behind it, and was not recalled in two
minutes. The follower said "you must decide", and no shore sent a notification. If that shore led, the recall took 14 seconds.

**Cause.** A report that came by the backhaul was never passed on, since every station was assumed to reach every shore. Receipts
of holds, pauses and reverts, word of a split and the boats' journals travel as reports, and stopped there too.

**Fix.** [A report is passed on to every shore that has not been sent it](../880-reports-round-a-cut.md). The recall takes 12 seconds.

**Test.** `reports_find_a_way_to_the_leader::a_gateway_may_reach_any_one_shore`.

**Cost.** Two new kinds of message on the backhaul. A shore on 0.4.0 takes such a report, and passes none on.
