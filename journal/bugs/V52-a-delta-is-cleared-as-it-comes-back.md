# V52: shore says that it holds a delta which it has just cleared away

**Seen.** In about one swarm story in 400, such as 96001983 and 96002400: "shore said that it held version 2, which is not verified and synced on its disk". [Z37's fix](Z37-a-version-that-only-shores-data-folder-had.md) brought it out.

**Cause.** Shore takes a delta back from its second place in one lane, and clears deltas away in another. A rollback made it need an old delta again, and the next release ended that need while the copy was under way.
The removal took the first chunks, and the copy then counted them all. Before Z37's fix the second place had seldom kept such a delta.

**Fix.** The two never overlap. A delta is not cleared away while it is being copied, nor copied while it is being cleared away.

**Test.** Those two stories are in `tests/found`, and fail without the fix. Every seed that showed it now passes. No test needs the second half of the rule.

**Cost.** If the second place hangs, one more delta may stay in `data/`.
