# 40.39: a metric that goes from exactly 0 to exactly 1 is taken for a part (open)

**Found by** an independent check of [the families of parts](../976-parts-come-in-families.md), on real daemons.

**Seen.** `frame 1 score=0 recall=0` and then `frame 2 score=0.9 recall=1` are refused, and `status` says so. With `recall=0.99` the score is read. Release 0.4.0 read both.

**Cause.** Whole numbers from 0 with no gap number parts, as in `gpu=0` and `gpu=1`. Only the meaning of the name tells the two apart.

**Not tried.** A list of metrics' names would mend this story and not the next. A refusal is safer than a wrong score, and a last line with only the score avoids it.

**Test.** `a_metric_that_goes_from_zero_to_one_numbers_no_parts` is expected to fail.
