# 35.1: asked about the fleet, the history gives another answer than asked about the boat

**Found by** independent checks of the API, of switching, and of a record of clients and faults, each in another form.

**Seen.** After shore's clock was corrected, `history --at` was certain of version 1 and `history auk --at` of version 2. A boat that rebooted out of contact, or restarted before its second track had loaded, had `lost` entries only in the fleet's answer.

**Cause.** A question that named no boat read only the runs near its period. We had argued that leaving out a run can only make an answer vaguer. But the run that shows a wrong clock can be any of the same boot, and a run that is left out looks like a loss.

**Fix.** Every boat's answer comes from all of its runs, by one function. The rule that hid losses from 30 days before any boat had the version went too, since it held only for the fleet.

**Tests.** `a_question_about_the_fleet_gives_each_boat_the_answer_that_its_own_would` and `no_loss_and_no_load_is_made_up`.

**Cost.** A question about a year of 900 boats is slower. [840](../840-a-history-with-no-short-cuts.md) has the figures.
