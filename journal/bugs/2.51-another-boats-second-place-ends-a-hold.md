# 2.51: another boat's second place ends a hold

**Found by** an independent check of the mesh and the boat.

**Seen.** A held boat got a spare card from a boat whose hold had ended, and switched versions.

**Cause.** Only the fleet's charter was compared.

**Fix.** Every memo and every entry about a hold names its boat, and another's counts as none. The card's rollbacks still count.

**Tests.** `another_boats_second_place_ends_no_hold`.

**Cost.** A few bytes in each.
