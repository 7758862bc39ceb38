# 36.10: a shore that has slept shows old reports as fresh

**Seen.** By an independent check of what lies outside the daemon. The only boat was switched off, and shore's computer was suspended
for 70 seconds, which the check imitated by setting the daemon's monotonic clock back. `status` said that the boat was heard 3 seconds ago.

**Cause.** The protocol's clock stands still in a suspension. Reading found the same fault in a shore's lease of the lead, the lease
of all the air, the yes of `may_switch`, and the silence that is shown for a radio and for another shore.

**Fix.** The daemon [tells the station of each suspension](../881-what-a-suspension-counts-for.md). The ages that are shown count it,
and those three leases run down by it.

**Tests.** `a_suspension_makes_no_news_fresh`, `a_suspension_counts_against_a_lease_of_all_the_air_but_not_against_a_pause` and
`a_yes_from_before_a_suspension_is_asked_for_once_more`. No computer was really suspended.

**Cost.** Two more readings of a clock in each turn of the loop. A shore that has slept for 15 minutes shows every boat as out of
contact, until that boat's next report.
