# 40.35: a plain score is refused after a log that ends in a setting

**Seen.** By a review of the fix of [32.1](32.1-one-subjects-score-hides-anothers.md). `warm-up score=0`, `device=cuda` and then `score=0.93` gave no
score, although release 0.4.0 read it, and the manual lets log lines come first.

**Cause.** Any line of two words with a part's name in it was a title, so the last score seemed to be that of one device.

**Fix.** A word that logs also use for settings, such as `device`, `name` or `stream`, makes a title only if the output gives it
more than one value. The same goes for a path, and for a state such as `camera ready`. See [976](../976-parts-come-in-families.md).

**Tests.** `a_plain_score_is_read_after_a_log_that_ends_in_a_setting` and `a_setting_that_varies_heads_the_sections_of_parts`.

**Cost.** `score=0.2`, `name=buoy` and then `score=0.97` give 0.97 again, as they did in 0.4.0.

**Left.** A lone `camera=rear` or `Results:` between two differing scores is still a heading, and the score is refused.
