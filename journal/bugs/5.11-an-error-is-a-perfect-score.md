# An error message was read as a perfect score

**Found by** an independent check of staged rollouts, on real daemons.

**How it showed.** `health` printed `inference failed with exit code 1`, and the rollout completed with a score of
1.000.

**Cause.** The last word of any sentence was taken for the score.

**Fix.** A bare number is a score alone on its line, after pairs, or after the word `score`. A number with a decimal
mark or a percent sign may also follow one word, or a label that ends in a colon.

**Tests.** `the_last_number_of_a_message_is_no_score`, in `health_output.rs`.

**Cost.** Output such as `the recall is 0.93` or `recall 1`, which the manual never offered, is refused, and `status`
quotes it.
