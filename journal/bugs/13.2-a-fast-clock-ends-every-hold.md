# 13.2: one shore's fast clock ended every confirmed hold

**Found by** an independent check of several shores.

**Seen.** A follower's clock was two hours fast. A boat confirmed a hold of an hour, a version was staged at that follower, and the boat switched within a second.

**Cause.** The stage was dated by its signer's clock, every shore jumped to that date, and the next list shortened every hold by the jump. A holdback ended in the same way.

**Fix.** A shore that starts takes [the clock of those that are running](../283-one-clock-for-all-shores.md). That entry also says what is left.

**Test.** `no_shores_clock_ends_a_hold_even_once_that_shore_leads_and_stages`.

**Cost.** One more message of under 20 bytes a second on each link between shores.
