# T2: canaries that always score higher keep a good release in doubt (open)

**How it shows.** Nine canaries score 0.95 on every version and the other boats 0.88, and the stages are 4.5% and 100%. Every boat gets the release and keeps its score. But shore says that the staged boats score less than the others, alerts
after 4 minutes, and never calls the rollout complete, so `--wait` does not end. Nothing is recalled. With a drawn stage of 25% in between, it is complete.

**Cause.** It came with the fix of [B1](B1-low-baseline.md). At 100% the last stage's scores are compared with the earlier stages', which need not be like them if they were pinned or are few.

**Why it is open.** The boats' own baselines would clear them, but B1 is that those cannot be trusted.

**What to do.** Pin no canaries that all score above the fleet, or put a drawn stage between. If `status` shows each group at its baseline, the alert can be ignored.

**Test.** `a_good_release_is_complete_though_its_canaries_always_score_higher`, expected to fail.
