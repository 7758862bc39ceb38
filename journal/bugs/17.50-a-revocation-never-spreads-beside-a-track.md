# 17.50: in a fleet with a second track, a revocation never spread

**Found by** an independent check of backups and keys. Version 0.2.0 has it too.

**Seen.** After `revoke`, boats in shore's range never got the amendment. So they got no later release, shore got no reports, and a rotation that withdrew their model never reached them.
In a small fleet the amendment is one piece, which is pushed for three seconds, so only a boat that was away just then was stranded.

**Cause.** A frame went under the founding key only if every message in it was on a list of gossip, and `InstalledOnTracks` had been left off that list. A station that has built a release of a second track adds that message to all of its inventories and reminders.
Those frames were therefore sealed under the new key, which a boat can get only by hearing them.

**Fix.** Each kind of message names its key in an exhaustive match, so a new kind does not compile without one. A frame with any list of records, or any request for one, goes under the founding key whatever else it holds.

**The other mixed frames.** A hello with a greeting, a challenge or a testimony still goes under the newest key. Half of the hellos go bare for that reason, and no list or request shares those frames. Questions and proofs never share a frame with a list.

**Test.** `a_boat_that_was_away_gets_a_revocation_from_boats_that_run_another_track`. The swarm draws no revocations, which is why it missed this.

**Cost.** After a revocation, a station on 0.2.0 passes over this program's `InstalledOnTracks`. It still sends those rollbacks with its hellos and inventories. A relay on 0.2.0 keeps the fault until it is upgraded, so upgrade such a fleet before revoking a boat if there is time.
