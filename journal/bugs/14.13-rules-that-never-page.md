# 14.13: two of the alert rules miss their event

**Seen.** By a second independent check of the connectors, under a real Prometheus. Shores that heard each other never
paged for having no boat. A recall never paged if the next stage came before the next scrape.

**Cause.** The first rule counted stations. The second read a gauge that the next stage clears.

**Fix.** The rules read `boats_in_range` and `last_recall_timestamp_seconds`.

**Test.** `a_shore_is_no_boat_in_range`, and `packaging/monitoring/test`.

**Cost.** Operators must install the new rules.
