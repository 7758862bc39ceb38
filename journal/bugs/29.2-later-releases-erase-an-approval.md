# 29.2: later releases erase an approval

**Seen.** By an independent check of the API. After 32 later releases, an approved rollout stood still with no alert, and
shore had forgotten who published it.

**Cause.** The table of publishers and approvals kept 32 versions, while shore can stage the newest 64, or as many as the
fleet's charter says.

**Fix.** A version stays in the table until boats have forgotten it, and the one that was approved last stays even then.
See [801](../801-what-a-bound-may-drop.md).

**Test.** `an_approval_and_its_publisher_last_for_as_long_as_the_version_can_be_staged`, and
`a_version_leaves_the_table_once_boats_have_forgotten_it`.

**Cost.** The table is twice as large, at some 50 bytes for each version.
