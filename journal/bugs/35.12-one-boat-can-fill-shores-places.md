# 35.12: one boat can fill both of shore's places

**Found by** a review of the design.

**Cause.** The cap on a boat's runs was checked only when a run was added, so thousands of small runs could each grow to 8,192 entries. Reports had no cap.

**Fix.** The cap is checked whenever a run grows. A boat's track keeps 4,320 reports a day and 250,000 in all. Runs that have gone show as `lost`.

**Tests.** `a_boat_cannot_fill_a_place_by_growing_runs_that_it_began_small` and `a_boat_cannot_fill_a_place_with_reports`.

**Cost.** A captured boat can push out its own past, as it could before.
