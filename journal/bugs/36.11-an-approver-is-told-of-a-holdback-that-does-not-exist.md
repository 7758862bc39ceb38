# 36.11: an approver is told of a holdback that does not exist

**Seen.** By an independent check of the manual. In a fleet of under 20 boats, `approve` said that the plan had "a holdback of 24.0 h",
and every boat switched. The dashboard's question said the same. Neither ever gave the holdback's size.

**Cause.** The words gave the holdback's time, and did not ask how many boats it would take, which is none in a small fleet.

**Fix.** The plan says "no holdback" then, and otherwise gives the number of boats.

**Test.** `the_dashboard_agrees_with_shore::an_approval_is_asked_for_and_recorded_in_full`.

**Cost.** None.
