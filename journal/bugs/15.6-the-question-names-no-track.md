# The question before a rollback does not name the track

**Found by** an independent check of the dashboard, in a real browser.

**How it showed.** With two tracks, the default track's question was "Roll back version 2, for good?", beside another
track's alert about its own version 2.

**Cause.** One track's overview does not know that there are others, so it named only added tracks.

**Fix.** The page, which has the list of tracks, puts the name before each question if there are several.

**Test.** `each_track_has_a_tab_and_an_order_there_is_for_that_track_alone`.

**Cost.** An offer's `question` in `/v1/overview` has no track's name in it.
