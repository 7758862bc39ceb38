# Z28: a detector that is stopped at a start waits 20 s for its model, at each start

**Seen.** By an independent check, in run 7411 of the outside check. A boat on the sound factory version heard of rollbacks before its first load, and was killed in that load.
A later start ran `stop`, [as it should](Z18-a-restart-begins-the-wait-again.md). It then loaded nothing, and was killed after 18 s. The next long run loaded the factory version after 20 s.
The detector was off for 62 s, and the daemon was up for 38 of them.

**Cause.** `stop` ends the suspicion, so nothing presses for a load any more. The first load then [waits for agreement](Z16-a-neighbour-that-knows-no-better.md), for up to 20 s, though the detector has no model.
Each start begins that wait again. So a boat whose records do not agree in time, and whose daemon never lasts 20 s, stays stopped.

**Fix.** A detector that has been stopped presses for its load as one that is only suspected does. It asks for 3 s from the start, and for up to 8 s more beside a station that seems to know more, as [a revert's fallback](N1-revert-at-a-start.md) does.

**Tests.** `a_boat_that_has_just_started_asks_first::even_if_the_daemon_restarts_in_them`, and the one after it, which shows that it still asks.

**Cost.** Such a boat listens for 3 to 11 s and not for 20, so it may load a version whose rollback it would have heard in the rest. It reverts when it hears that. A daemon that never lasts so long still loads nothing.

**An independent check** restarted such a boat every 2 to 19 s on the bench, in 56 stories, with and without shore, and with its own version rolled back in 42 of them. It never had a version whose rollback it had heard.
It stayed off where each run lasted 2 s, and out of shore's range where each lasted 6 s or less. Otherwise it had a model within 10 s.
