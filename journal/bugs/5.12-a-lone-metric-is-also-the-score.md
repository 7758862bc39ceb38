# A lone metric is also judged as the score

**Found by** an independent check of releases that follow one another.

**How it showed.** `health` printed only `miss_rate = 0.20`. A release improved that to 0.05, and was recalled, although `--metric` said that lower is better.

**Cause.** The last word of such a line is read both as the pair's value and as a score, for the sake of `accuracy = 0.93`.

**Open.** Dropping that reading would silently stop the judging of fleets that print `accuracy = 0.93` and name no metric. The boat should drop the score only when the stage names that metric, along with its baseline.

**Test.** `a_lone_metric_in_which_lower_is_better_is_no_score`, which is expected to fail.
