# 38.39: an older boat that returns in mid-delivery gets nothing beside short rests (open)

**Found by** an independent check of deliveries beside other traffic, on real daemons.

**Seen.** Under a cap, a boat on 0.4.0 came on two hops from shore while a delivery ran. It had no chunk after 150 s in three runs, nor after 300 s in three more. Before
[short rests](../930-one-set-of-rests.md) it had one in 49 s. No run went on until the delivery had ended, after which its neighbours should serve it.

**Cause.** The boat cannot read the schedule. Shore returns to long rests once an older boat reports, but that report does not reach shore during the delivery.

**Not tried.** The boat's neighbours can tell from its greetings that it is older, and could pass that towards shore with the schedule's own figures.

**Test.** None yet, since it needs the older program and takes minutes.
