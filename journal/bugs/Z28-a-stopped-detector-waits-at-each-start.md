# Z28: a detector that is stopped at a start waits 20 s for its model, at each start (open)

**Seen.** By an independent check, in run 7411 of the outside check. A boat on the sound factory version heard of rollbacks before its first load, and was killed in that load.
A later start ran `stop`, [as it should](Z18-a-restart-begins-the-wait-again.md). It then loaded nothing, and was killed after 18 s. The next long run loaded the factory version after 20 s.
The detector was off for 62 s, and the daemon was up for 38 of them.

**Cause.** `stop` ends the suspicion, so nothing presses for a load any more. The first load then [waits for agreement](Z16-a-neighbour-that-knows-no-better.md), for up to 20 s, though the detector has no model.
Each start begins that wait again. So a boat whose records do not agree in time, and whose daemon never lasts 20 s, stays stopped.

**Not fixed.** It was found after the last fix, and no fix was tried. No wrong model runs. To load at once would give up the asking that Z16 added, on just the boats whose disks may be old.

**Test.** `a_boat_that_has_just_started_asks_first::even_if_the_daemon_restarts_in_them` is expected to fail. The one before it has runs of 22 s, and passes.
