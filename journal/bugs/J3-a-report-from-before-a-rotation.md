# J3: a late report from before a rotation replaced a newer one

**How it showed.** By reading, in the search for [J2](J2-a-restart-passes-for-a-clone.md), and then in a test. A relay held a report while the keys were rotated and the boat restarted. Shore later showed it as the latest.

**Cause.** After a rotation the lists' numbers began again, under the same boot of shore. Once they had reached the number that the old report named, it passed for one that was just written.

**Fix.** Shore numbers on from its own last list. It begins again only if a thief has driven the numbers past half of their range, which leaves the old fault for that case.

**Test.** `a_late_report_from_before_a_rotation_does_not_pass_for_a_new_one` failed before. `nor_if_a_thief_had_used_the_numbers_up` is expected to fail.

**Cost.** None.

**An independent check** tried 36 mixes of one or two rotations, a restart of shore before or after, and a thief who drives the numbers to 500 or to just under half. Twelve late reports followed in each, over 40 minutes. None passed for new.
