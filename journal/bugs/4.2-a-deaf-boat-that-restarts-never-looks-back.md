# 4.2: a deaf boat that restarts never looks back

**Found by** an independent check of upgrades.

**Seen.** A deaf program that was killed every 75 s never reached a `look_back_after` of 90 s.

**Cause.** The silence was counted from each start.

**Fix.** It is a memo, with the stamp of shore's last list, so that a neighbour's old list does not reset it.

**Tests.** `its_count_of_shores_silence`.

**Cost.** Some dozens of small writes in the first hours of a silence, and then four an hour.
