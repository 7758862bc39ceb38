# 14.2: a boat that lost a track's label is never unreverted

**Seen.** By an independent check of the operator's tools. A boat out of range lost its label, kept its model, and was
left out of the all-clear after the rollback.

**Cause.** The view was built from today's labels, and a label's declaration replaces the last, so nothing remembered
who had run the track. The boat also stopped reporting on it.

**Fix.** The entries of stages and declarations note who runs each labelled track, in a field that older shores ignore.
A boat that has left the track is listed for as long as it is unreverted, and goes on reporting.

**What else was tried or considered.** The first version changed only shore, and the test then waited for ever, since
the boat never spoke again. Once it did, shore's lists had to repeat its alarms too, or it would have flooded them.
Counting every boat that a stage includes would not do: a stage of 100% includes boats that never had the label.

**Test.** `a_boat_that_has_lost_its_label_is_unreverted_until_it_says_otherwise`.

**Cost.** One bit for each boat in those entries. A boat on 0.2.0 stops reporting the track, and so stays listed until
it is upgraded or gets the label back. A label that was removed under 0.2.0 is not remembered.
