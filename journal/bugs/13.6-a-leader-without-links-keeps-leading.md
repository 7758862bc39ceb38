# 13.6: a leader that reached etcd but no other shore kept leading

**Found by** reading the design. It was a known limit of 0.2.0.

**Seen.** Such a leader lacked the reports that the other shores heard, and kept the lead until someone stopped it.

**Cause.** The lease asked only for etcd.

**Fix.** It [lets the lease lapse](../282-earning-the-lead.md), and takes it back only if no other shore does.

**Test.** `a_leader_with_no_links_hands_over_unless_it_is_the_only_shore_up`.

**Cost.** The only shore that is up signs no stage of its own for 11 s in every ten minutes.
