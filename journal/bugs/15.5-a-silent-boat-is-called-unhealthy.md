# A silent boat is called unhealthy

**Found by** an independent check of the dashboard, in a real browser.

**How it showed.** A staged boat's daemon was stopped. For 11 minutes its row said "Runs 1, unhealthy", with a score of
0.950 and no reason.

**Cause.** The verdict counts a boat that its neighbours have lost among the fallen, and the view called all the fallen
unhealthy.

**Fix.** The tally names the lost boats apart. Such a boat is out of contact, and the reason says for how long. The
verdict's own count of unhealthy staged boats still includes it, since its silence is evidence against the release.

**Test.** `a_staged_boat_that_falls_silent_is_called_silent`.
