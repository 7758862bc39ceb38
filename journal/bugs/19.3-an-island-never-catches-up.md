# 19.3: an island behind a gateway never catches up

**Found by** an independent check of the mesh, on real daemons.

**How it showed.** After missing 25 releases, a gateway and the boat behind it stayed on version 1.

**Cause.** The backhaul carried only deltas, a gateway takes only the newest 12, and the search for a whole model went only by
radio.

**Fix.** The search and the blocks cross the backhaul. See [315](../315-the-search-crosses-the-backhaul.md).

**Test.** `an_island_that_has_missed_more_deltas_than_are_kept_gets_a_whole_model` and
`an_island_gets_an_old_version_that_shore_must_first_build_again`.

**Cost.** Three new kinds of message. A whole model may cross a dear link. Both ends need the fix.
