# An old data folder's ended hold moves a later one to the older version

**Found by** an independent check of holds and inherited commands, on real daemons.

**How it showed.** An old `data/` had a hold of the crew's, and the second place was slow to say that it had ended. Shore's later hold
then kept the boat on the factory model.

**Cause.** There were two. The first lease's version stayed when a later lease replaced it. And shore repeats a hold in its lists,
so a boat that had lost the order could hear it again before the second place answered. It took that for a new hold, which begins
on the version that runs, and so overrules the second place's.

**A fix that fell short.** Only the first cause was mended at first. The check then passed or failed by which came first, shore's list or the
second place. In a failing run the boat loaded version 1 after 2.5 s and heard the hold after 3.5 s, a second before the place answered.

**Fix.** The version goes with its lease, and shore's hold is then saved again. A boat takes no order to hold while it awaits its
second place. No move forward begins in that time, so the wait puts no model at risk.

**Tests.** `a_lease_that_turns_out_to_have_ended_names_no_version`,
`a_hold_that_shore_repeats_before_the_second_place_has_answered_keeps_its_version` and
`a_second_place_that_never_answers_only_delays_a_hold`.

**Cost.** A boat whose second place hangs confirms a hold a minute after its start at the earliest.

**A place that is slower still.** After that minute the boat goes by what it knows. A longer wait would keep a boat with a dead second disk from ever
confirming a hold. So the boat now remembers that it took the order for a new one, and takes that back if the second place turns out to have the same order.
The test is `and_so_does_one_whose_second_place_takes_minutes`.
