# J2: a boat that restarted was said to have a clone

**How it showed.** One false `cloned` was remembered from an earlier run, of which no record was kept. So this cause was found by reading and shown by a test, and may not be that run's.

**Cause.** A start's number has 16 bits. A boat starts as 1, then as 2, and then draws 1 again. [J1's rule](J1-a-start-draws-an-old-number.md) sees that only if the serial number goes back, and it need not if the first start was short.
Then 1 has reported since 2 began, and 2 since 1 began, which was the proof of a clone. It takes the same lot as one of the last 15 minutes: at most one restart in 4,000, on a boat that keeps restarting.

**Fix.** That only makes the two suspects. Shore signs another list at once, and polls the boat again. It alerts when both have named a later list, which a start that has ended cannot do.

**Tests.** `a_start_that_draws_an_earlier_ones_number_is_no_clone` failed before.
`a_new_boot_is_polled_so_that_a_clone_shows_at_once` was replaced: its one round of answers is just what such a restart sends. It now plays two, and checks the poll of each.

**Cost.** A clone is named one list later: 10 s and a round trip. No format changed. Two such draws among a boat's last 16 starts could still raise the alert.

**Not chosen.** A longer number, which older programs could not read.

**An independent check** drew 600 stories of ten minutes, in which a boat restarts and its reports are delayed and replayed. In 400 a start could draw an earlier number once, and none raised the alert. In 200 there was a clone, and all did.

**Second fix.** Any rule that joins reports by their start's number can be beaten by enough such draws. So the alert now also needs two single reports that prove it. A boat's serial number keeps up with the seconds since it started.
So a report shows that its start had begun that long before it arrived, and still ran when the list that it names was signed. Two such spans of one boat meet only if there are two boats. Delay and replay only shorten a span.
This allows for a serial number that is five ahead of the seconds. A boat would have to keep writing over a report a second to pass that.

**Its tests.** `nor_are_two_such_starts_in_a_row`, which was expected to fail, and `nor_any_number_of_them`. `shore_names_them_though_both_have_just_started` shows on real daemons that a clone is still named.

**Its cost.** No format changed, but a report is up to two bytes longer. If a clone's answers take longer to arrive than it had run, or it has an older program, it is named only after some more reports.

**That fix was attacked** with the same 600 stories, but with any number of such draws. There was no false alert, and all 200 clones were named.
