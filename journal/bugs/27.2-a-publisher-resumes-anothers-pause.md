# 27.2: a publisher resumes what the approver paused

**Seen.** By an independent check of suspected faults. The approver paused a version at 25%, the publisher's token resumed
it, and every boat ran it.

**Cause.** The rule of two people named the orders that it bound, and let every other through. The resume was never named.

**Fix.** The table of kinds says what the rule asks of every order. The state keeps, for each paused version, who has
paused it since the last resume. The publisher can resume only if all of those are itself. While a second place that may
hold a pause is unread, its resume and its repeat of `rollout` are both refused, since either would outrank that pause.

**What else was tried or considered.** The first idea was to keep the set of the others who have paused, and to allow the
resume if it is empty. That fails open: an older snapshot has no such set, and shore pauses in five different ways, each
of which would have had to add itself. The state now keeps the evidence that allows the resume, and anything that it does
not know removes that.

**Test.** `a_publisher_can_end_only_its_own_pauses`, and `nor_the_pause_of_a_restore_that_came_on_top_of_its_own`.

**Cost.** A pause that only a snapshot of 0.4.0 tells of needs a second person, even if it was the publisher's own. The
role `approve` cannot resume, so that person needs the role `release` or shore's computer.
