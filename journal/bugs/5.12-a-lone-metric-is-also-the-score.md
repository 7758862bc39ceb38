# A lone metric is also judged as the score

**Found by** an independent check of releases that follow one another.

**How it showed.** `health` printed only `miss_rate = 0.20`. A release improved that to 0.05, and was recalled, although `--metric` said that lower is better.

**Cause.** The last word of such a line is read both as the pair's value and as a score, for the sake of `accuracy = 0.93`.

**Fix.** A boat neither reports nor judges a score while `health` prints just one other metric, the two have been equal
in every run, and a stage says that lower is better. Nothing is deleted, so a true score that happens to be equal counts
again as soon as it differs. The parser is unchanged: without that reading, fleets that print `accuracy = 0.93` and name
no metric would not be judged.

**Test.** `a_lone_metric_in_which_lower_is_better_is_no_score`, in `verdict`, `a_boat_remembers_each_version`. It
replaces the parser's test of that name, which demanded what only the stage can tell.

**Cost.** `status` shows no score for such a boat. A boat on 0.2.0 still has the bug.

**Later.** The guess from equal values was wrong both ways, and [5.30](5.30-a-score-that-equals-a-metric-is-hidden.md)
replaces it with the parser's word.
