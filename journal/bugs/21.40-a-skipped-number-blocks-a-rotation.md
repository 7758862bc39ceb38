# A skipped number makes `rotate` refuse a complete export

**Found by** an independent check of key rotation.

**How it showed.** Version 2 was withdrawn. After 67 more releases, `rotate` said that shore's export had no version 2,
and demanded `--withdraw-forgotten`.

**Cause.** Since [fix 21.1](21.1-a-rotation-frees-numbers-and-forgets-rollbacks.md) a withdrawn number is skipped, and
the search for forgotten releases took the gap for one.

**Fix.** It passes over numbers that a rotation marks as withdrawn.

**Test.** `a_number_that_was_skipped_as_withdrawn_is_not_taken_for_a_forgotten_one`.
