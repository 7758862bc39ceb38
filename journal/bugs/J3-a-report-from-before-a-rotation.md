# J3: a late report from before a rotation replaced a newer one

**How it showed.** By reading, in the search for [J2](J2-a-restart-passes-for-a-clone.md), and then in a test. A relay held a report while the keys were rotated and the boat restarted. Shore later showed it as the latest.

**Cause.** After a rotation the lists' numbers began again, under the same boot of shore. Once they had reached the number that the old report named, it passed for one that was just written.

**Fix.** Shore numbers on from its own last list. It begins again only if a thief has driven the numbers past half of their range, which left the old fault for that case.

**Test.** `a_late_report_from_before_a_rotation_does_not_pass_for_a_new_one` failed before.

**Cost.** None.

**An independent check** tried 36 mixes of one or two rotations, a restart of shore before or after, and a thief who drives the numbers to 500 or to just under half. Twelve late reports followed in each, over 40 minutes. None passed for new.

**Second fix.** A thief could do the same without using the numbers up, by showing a boat a list in shore's name with a number that shore had yet to reach. So shore now draws a new boot for its stamps when the rollout key
is replaced, or its numbers begin again. No report from before then dates anything. Those that shore already has remain evidence.

**Its tests.** `nor_if_a_thief_had_used_the_numbers_up` and `nor_if_it_names_a_list_that_the_thief_made_up` failed before.

**Its cost.** Every boat reports once more after such a rotation. A report that is then on its way is dropped, and the boat writes another when it hears the new list.

The independent check's 36 mixes were played again after it, with the same result.
