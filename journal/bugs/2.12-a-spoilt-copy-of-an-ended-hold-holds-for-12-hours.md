# 2.12: a spoilt copy of an ended hold holds for 12 hours

**Found by** an independent check of recorded histories.

**Seen.** One spoilt byte in `data/hold` held a boat whose hold had ended.

**Cause.** The damaged file was replaced by the longest hold before the second place was read.

**Fix.** A sound copy in either place answers. Only with none is the boat held, and it then logs why.

**Tests.** `a_damaged_copy_of_a_hold_that_has_ended_holds_nothing`.

**Cost.** None.
