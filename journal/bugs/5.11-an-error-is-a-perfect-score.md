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

**That fix was wrong both ways,** as an independent check of releases that follow one another found. It went by the
number's shape. `recall: 0.95` was read but `recall: 1` was a fault, so a perfect release was recalled. And
`ERROR: inference failed, GPU memory used: 100%` was still a perfect score. Now only the label decides: it is one word, or
ends in a colon, and has no word of trouble such as `error` or `fail`. So a script's score is read the same way whatever its
value, and `recall 1` is read again. The same test has the new inputs. A message with no such word, which ends in a colon
and a number from 0 to 1, is still taken for a score.
