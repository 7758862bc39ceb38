# T2: canaries that always score higher keep a good release in doubt

**How it shows.** Nine canaries score 0.95 on every version and the other boats 0.88, and the stages are 4.5% and 100%. Every boat gets the release and keeps its score. But shore says that the staged boats score less than the others, alerts
after 4 minutes, and never calls the rollout complete, so `--wait` does not end. Nothing is recalled. With a drawn stage of 25% in between, it is complete.

**Cause.** It came with the fix of [B1](B1-low-baseline.md). At 100% the last stage's scores are compared with the earlier stages', which need not be like them if they were pinned or are few.

**Fix.** At 100% the last stage must also have gained less than the earlier ones, since shore last heard each boat before the first stage, or else since its baseline. A baseline that was too low shows there as a gain on the canaries' side. See [the design](B-passing-weather.md).

**Test.** `a_good_release_is_complete_though_its_canaries_always_score_higher`, and two rows of the table.

**Cost.** None measured. False alerts among 12 boats that differ fell from 55 in 1,000 to none.

**An independent check** played boats that differ by up to 0.2 through [weather drawn at random](B-passing-weather.md#an-independent-check). They were held or alerted no more often than boats that are alike.
