# A label in another letter case escapes `--never`

**Found by** an independent check of the manual.

**How it showed.** One cell of a list said `ice-class`, and another `Ice-class`. The second boat ran a release that was
staged with `--never ice-class`.

**Cause.** A label was kept as it was typed, and compared exactly.

**Fix.** `enrol`, `label`, `new-track` and shore respell each label that they are given as the fleet spells it. Records and
their comparison are unchanged, so older boats agree, and a fleet that has both spellings keeps both. We did not make the
comparison itself ignore case: that would merge such a fleet's two labels on new programs only, and so move boats between
tracks. Two boats can no longer get names that differ only in case.

**Test.** `a_label_in_another_letter_case_is_the_same_label` and `a_fleet_that_has_two_spellings_of_a_label_keeps_both`.

**Cost.** A fleet that has both spellings must still mend them itself, with `driftnet label`.
