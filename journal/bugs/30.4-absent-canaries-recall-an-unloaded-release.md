# Canaries that sail off recall a release that no boat has loaded

**Found by** an independent check of what boats run and what shore concludes, on real daemons.

**How it showed.** Three pinned canaries left range while deliveries were paused, and the release was recalled for ever 132 seconds later.
No boat had a byte of it. Canaries that waited for a safe moment did the same after 25 minutes.

**Cause.** The silence of any staged boat counted, since the release might have killed it as it loaded.

**Fix.** It counts only if the boat's neighbours, or its own last report, say that it had the release in hand. Any other silence brings a
draw or an alert. Neighbours on 0.4.0 cannot say. Shore then counts the silence as before, unless the boat had said that it waited, or
deliveries were paused. [Entry 820](../820-staged-is-not-loaded.md) has the design.

**Tests.** `canaries_that_sail_off_before_they_have_tried_it_recall_nothing` and `nor_do_those_that_left_just_before_the_stage`, in `verdict`.
The simulated `a_release_is_recalled_if_exactly_its_canaries_die` killed its canaries before they had a byte of the release, and so demanded
this bug. They now die in `activate`, on the same 32 seeds and with the same time for the recall. Its old story must end with no recall, in
`canaries_that_die_before_they_have_the_release_do_not_recall_it`.

**What is left.** Canaries that leave while they check or run the release still look dead, which is [7.9](7.9-an-outage-recalls-a-release.md).
