# 14.8: twins repeat series in the metrics, and share a digest

**Seen.** By an independent check of the connectors.

**Cause.** Both went by the version's number.

**Fix.** Twins share one series, and the API finds a digest by the release's hash.

**Test.** `a_number_that_two_releases_share_cannot_be_staged`.

**Cost.** None.
