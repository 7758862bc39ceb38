# A lone metric that once exceeds 1 is judged as the score

**Found by** an independent check of the verdict, on real daemons.

**How it showed.** `health` printed only `latency_s = 0.8`, and once 1.2. A release improved that to 0.4, and was
recalled for its score, although the stage said that lower is better.

**Cause.** The parser makes no score of 1.2, so the two series differed, and the guess of
[5.30](5.30-a-score-that-equals-a-metric-is-hidden.md) failed the other way.

**Fix.** That of 5.30, with its cost.

**Test.** `a_lone_metric_in_which_lower_is_better_is_no_score`, in `verdict`, `a_boat_remembers_each_version`. Its
stories with one high sample fail without the fix.
