# A score of 0 beside `errors=0` is hidden, and the release passes

**Found by** an independent check of the verdict, on real daemons.

**How it showed.** `health` printed `score=0.95 errors=0`, and the errors were watched. A blind release printed `score=0
errors=0`. After a restart of the canaries, or six minutes without shore, it was staged to every boat.

**Cause.** [Fix 5.12](5.12-a-lone-metric-is-also-the-score.md) guessed that a score was a copy if it equalled the only
other metric in the samples that were still in memory. It then left the score out of the report, with its baseline.

**Fix.** The parser marks a sample whose score it has copied, and the logbook (`logbook/lone.rs`) discards only such a
score. A baseline that may be of a true score stays, so a release that gives up its score for a lone metric does not
pass either. The mark is a reserved name among the sample's values, which leaves the node's interface as it is.

**Tests.** `a_true_score_counts_even_if_it_equals_the_other_metric` and
`a_release_that_gives_up_a_true_score_for_a_lone_metric_does_not_pass`, in `verdict`, `a_boat_remembers_each_version`.
Both fail without the fix. `only_a_copied_score_is_marked` checks the parser.

**Cost.** A stored baseline does not say whether its score was a copy. If a lone metric is first named after a boat took
its baseline, and the boat has restarted in between, that boat lacks a score and is not counted as well. So is one that
took its baseline on 0.2.0. A stage with many of them needs `promote`.
