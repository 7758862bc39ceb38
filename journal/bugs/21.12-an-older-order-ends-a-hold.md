# After a rotation of the rollout key, an older order ends a confirmed hold

**Found by** an independent check of the record of clients' requests.

**How it showed.** `hold 0s --all` was followed by a hold of one track. After a rotation, a new track made shore list
the old order again, and the held boat switched.

**Cause.** A boat takes any order under a new key, whatever its number, so that a thief's numbers cannot block it. Shore
listed the old order for every track, though one had replaced it.

**Fix.** For a boat that has a later hold, shore lists such an order only for the tracks that still owe it. That also
protects boats on 0.2.0.

**What else was tried or considered.** Listing the later order beside it fails when a list has room for only one of
them.

**Test.** `an_older_order_for_every_track_ends_no_later_hold`.
