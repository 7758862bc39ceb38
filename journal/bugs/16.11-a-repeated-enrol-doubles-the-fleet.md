# A repeated enrol doubles the fleet

**Found by** an independent check of backups and keys.

**How it showed.** `enrol --count 3` met a disk error at its last sync, and said to run it again. That made three more
boats.

**Cause.** An unfinished enrolment is known by its drafts, and the last had been renamed by then.

**Fix.** One function names the folders, for a first run and for a repeat. Once the last draft is gone, an error exits
with 6 and asks for no repeat.

**Test.** `an_enrolment_by_count_asks_to_be_repeated_only_if_that_adds_no_more_boats`, which fails each sync in turn.
