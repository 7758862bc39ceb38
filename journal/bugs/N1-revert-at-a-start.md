# N1: a revert at a start loaded a fallback that was rolled back too

**Seen.** A boat came back with both places old, and shore in range. It heard the rollback of the version in `current`, and loaded a fallback whose own rollback
was 0.1 s behind. It had seen both before.

**Cause.** A revert did not wait for the first agreement after a start.

**Fix.** Before that agreement, a boat that has heard a station points `current` at its fallback at once, but has it loaded only once it agrees, or the revert is 8 s old. The factory
version never waits. If it is still waiting after 3 s, it runs `stop`, so that no neighbour can keep a rolled-back model on. Waiting for the whole 20 s, and verifying then,
would miss the 30 s.

**Tests.** The last two in `a_boat_that_has_just_started_asks_first`.

**Cost.** Nothing, if verifying outlasts the agreement, as it usually does at 600 MB. Otherwise 2 or 3 s, and against a liar up to 9 s and one more verification.

**An independent check** brought both places back 28 times with six rollbacks to hear, at 20% and 50% loss. The boat loaded only the factory version. The lab's checker still let any such load pass; it now does so only once the revert is 8 s old.
