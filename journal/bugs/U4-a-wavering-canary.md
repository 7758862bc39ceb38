# U4: a wavering canary keeps shore from adding boats (open)

**Seen.** In the swarm's story 81001777, two of five canaries were gone for good. Shore should add boats after four minutes. It alerted after 15, and added them after 38, so the story counts as late. No boat ran what it should not.

**Cause.** Shore adds boats once half of the stage has answered for four minutes on end, and a canary whose score is a whole drop under its baseline has not answered. One had a baseline of 0.984 and scores of about 0.95, so it dipped in and out.
Each dip of over 30 s began the four minutes again.

**Test.** `even_if_a_third_dips_below_its_baseline_now_and_then` is expected to fail. The same story with no dips passes.

**Not tried.** A canary that is in touch and has run a whole soak could count towards that half, whatever its score. That lets a doubtful version reach more boats, so it must be judged by `driftnet-lab verdicts`.
