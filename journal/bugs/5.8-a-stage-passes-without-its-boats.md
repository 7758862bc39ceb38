# A stage passed without many of its boats, or without its pinned canary

**Found by** the outside check (finding J), and a comparison of the manual with the promises.

**How it showed.** An overdue stage passed on a bare majority. One that a doubt had just widened passed before the new
boats had soaked. Another passed without its pinned canary.

**Cause.** The count of soaked boats was skipped once a stage was overdue, and was capped at the planned size. A signed
stage did not say which boats were pinned.

**Fix.** The count is never skipped or capped. A stage lists its pinned boats as tosses with no controls, which older
programs accept, and waits for each of them. Shore draws no more boats where that could not end the wait.

**What failed.** With the extra draws left as they were, each one added boats behind that relay, and began the 25
minutes again. Three rollouts of four never reached their last stage.

**Tests.** `an_overdue_stage_does_not_pass_on_a_mere_majority`, `the_boats_that_a_doubt_adds_must_soak_too` and
`a_stage_waits_for_its_pinned_canary`, in `verdict`, `healthy_must_be_shown`.

**Cost.** If over a tenth of a stage is cut off, it waits 25 minutes for those boats, where it waited three. Behind a
relay that drops a third of the staged boats, a good release takes 55 minutes to reach nine in ten of 900. A boat on
0.2.0 that is pinned into a later stage, with no boat drawn beside it, may wait a turn for each earlier stage.
