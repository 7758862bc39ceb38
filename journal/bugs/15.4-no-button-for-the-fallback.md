# After a recall there is no button to roll back the fallback

**Found by** an independent check of the dashboard, in a real browser.

**How it showed.** Version 3 was recalled. Version 2, which every boat ran, had no button, and the page did not say how
to roll it back.

**Cause.** The button was left out on purpose, since it could be taken for the recalled version's.

**Fix.** Every live version that a boat runs has a button. Only a suspect version, or else the one on its way, has a red
one. The question says that version 3 is rolled back already.

**Test.** `the_version_that_boats_went_back_to_has_a_plain_button`. `a_browser_shows_the_fleet` demanded that there be
no such button, and demands a plain one instead.
