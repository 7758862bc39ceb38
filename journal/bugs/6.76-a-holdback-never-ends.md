# A holdback never ends once all the other boats have moved on

**Found by** an independent check of rollouts, on real daemons.

**How it showed.** Version 2 held one boat back, and version 3 went to all the others by their labels. That boat stayed on
version 1 after its time, with no alert.

**Cause.** Only a healthy verdict ends a holdback, and shore judged an older version only while some boat ran it. That did
not matter while a newer rollout ended the holdback (bug 7.12).

**Fix.** Shore also judges a version whose holdback is over, while a held boat is in contact and no newer version has staged
it.

**Test.** `a_holdback_ends_though_all_the_other_boats_have_moved_on`, in `parts`. It fails without the fix.

**Cost.** That verdict rests on the soaks of the boats that have left the version.
