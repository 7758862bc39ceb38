# 35.3: `history --version` leaves out boats that ran the version

**Found by** independent checks of the API, of switching and of the manual.

**Seen.** Three kinds of boat were missing. One had reported the version and was then revoked. One was staged, and switched out of contact. One had a hung detector, and its daemon was restarted.

**Cause.** Each took the lack of an entry for proof. A boat that was off the track was searched only if it had a journal. A gap was listed only beside an entry that named the version. And each run began with an empty list of what the detector may have, though the detector outlives the daemon.

**Fix.** Every boat that was ever enrolled is searched if it has the track's label, a row on the track, or a stage of the version. Shore tells the search which boats a stage may have included, and their gaps are listed as [840](../840-a-history-with-no-short-cuts.md) says. What the detector may have is carried across a gap, and an `unsure` span names that gap until a command succeeds.

**Not taken.** The boat could name what its detector may have in a new kind of entry. A shore on 0.4.0 would then drop the whole piece, and the journals that are already stored would stay wrong.

**Tests.** `the_history_of_a_version_lists_every_boat_that_had_it_in_every_format`, `what_a_detector_had_is_among_the_answers` and `a_staged_boat_that_is_unheard_may_have_had_the_version_even_once_it_is_revoked`.

`a_version_that_a_boat_only_reported_lists_the_gap_in_which_it_did` demanded the gap alone. That left out the load after it, during which the detector may still have had the version. It now demands exactly those two.

**Cost.** Each staged boat has a row for the time since it was last heard.

An independent check of the fix found that each of several shores then always warned that it reached no majority, since the question did not wait
for a read of the shared log. It now waits as `status` does. The project has no test of that.
