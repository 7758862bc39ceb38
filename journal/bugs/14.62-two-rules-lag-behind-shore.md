# Two alert rules lag behind shore's own notifications

**Found by** an independent list of the promises, from reading the rules.

**How it showed.** Prometheus paged for a boat with no model after 15 minutes, where the manual says five. No rule matched
the alert `hears_no_boat`, so nobody was paged if boats were in range and their reports did not come.

**Cause.** One rule added ten minutes to shore's own wait. The other counted neighbours, and not reports.

**Fix.** Both fire as soon as shore says so.

**Test.** `fire_as_soon_as_shore_notifies`, in `packaging/monitoring/test`.
