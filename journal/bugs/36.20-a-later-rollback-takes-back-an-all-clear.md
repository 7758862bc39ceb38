# 36.20: a later rollback takes back an all-clear

**Found by** an independent check of suspected faults on real daemons.

**Seen.** Every boat had confirmed leaving version 3. One was then switched off, and version 4 was rolled back. `status` said that the boat
had not reverted from version 3.

**Cause.** Whether a boat had left a version was worked out afresh from its last report, and a report that names any rolled-back version
counted for none.

**Fix.** Shore keeps, for each forbidden version, the boats that have confirmed leaving it. A clone, a reused number, or a later report that
names that very version still undoes this. The same holds for a boat that only relays the track.

**Tests.** `nor_does_a_later_rollback_take_back_what_a_boat_has_confirmed`.

**Cost.** One bit for each boat and forbidden version, in memory. A restart of shore still forgets the good news.
