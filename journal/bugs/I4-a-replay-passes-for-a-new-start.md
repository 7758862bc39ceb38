# I4: a replayed report passed for a new start

**How it showed.** A boat named a missing-report list that a shore on standby had repeated, and the leader had yet to reach that number. A replay of an older report then took the boat's row.

**Cause.** It came with the fix of [J1](J1-a-start-draws-an-old-number.md), which asks whether a report names a later list than its start has named before. Such a list dates nothing, and so was remembered as list 0.

**Fix.** That rule goes by the highest number that the start has named, whoever signed the list.

**Tests.** `a_replay_is_not_taken_for_such_a_start_after_a_list_that_another_shore_repeated`, `nor_is_a_report_that_names_such_a_list_when_it_is_replayed_later`.

**Cost.** None.
