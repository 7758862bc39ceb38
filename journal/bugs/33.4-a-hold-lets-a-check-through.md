# 33.4: a hold let through a version that was only being checked

**Found by** the swarm, on seed 10077001612, and repeated on real daemons.

**Seen.** The detector had refused version 2 and then version 1. The boat heard shore's hold during the `check` of version 3, and loaded that 30 seconds later.

**Cause.** Only the confirmation of a hold gave up an early switch, and the hold could not be confirmed while the detector might have version 2.

**Fix.** An early switch gives way to a hold at every turn, whether or not that is confirmed. To give it up inside the confirmation, as
first proposed, would also have cut off a return to the held version, again and again for as long as the hold was unconfirmed.

**Test.** `shores_hold_stops_a_check_though_it_cannot_yet_be_confirmed`.

**Cost.** None.
