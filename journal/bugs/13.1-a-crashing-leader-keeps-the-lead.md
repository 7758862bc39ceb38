# 13.1: a leader that kept crashing kept the lead

**Found by** an independent check of several shores.

**Seen.** The leader was killed a second after each start, and restarted two seconds later. Half the boats ran a sick version. In three minutes the two sound shores recalled nothing, and told nobody.

**Cause.** Each run renewed the lease of the last. Each start also reset the others' wait for a leader, and the 30 s before the alert. With no majority, the same shore kept the others from standing in.

**Fix.** [Each run earns the lead](../282-earning-the-lead.md), and a stand-in keeps its place. A shore that drops out four times in two minutes raises the alert, whether or not it led.

**Test.** `a_shore_that_keeps_crashing_loses_the_lead_and_the_charge_and_someone_is_told`, with lives of 1, 7 and 15 s, with and without etcd.

**Cost.** No shore leads in its first 11 s.
