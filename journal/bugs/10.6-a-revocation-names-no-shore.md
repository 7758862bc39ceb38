# 10.6: `token revoke` named no shore, though one could not hear of it

**Found by** an independent check of several shores.

**Seen.** A shore lost etcd. Fifteen seconds later a revocation elsewhere named no shore, and the token then rolled a release back at that one.

**Cause.** The command took "shows no trouble" for "has heard", and trouble shows only after 30 s. By reading, a shore whose first call was still hanging, or whose first hello had not come, was not listed at all.

**Fix.** Each shore sends the others the note of every revocation that takes effect there. The order waits up to three seconds for that word about its own entry, and the command names every shore that has not given it.
A shore that gets such a note obeys it, so a revocation needs no etcd to spread.

**Not chosen.** Comparing the log's length in each hello. After a refill, a shore that has lost etcd still tells of a longer log than the new one.

**Tests.** `a_shore_has_heard_of_a_revocation_only_by_its_own_word`. `a_shore_without_etcd_honours_and_revokes_its_tokens_and_makes_none` expected the other shore to be named as unaware.
It now demands that this shore refuses the token while etcd is still down, and that one which is off is named.

**Cost.** A revocation is in force at once, but its command waits for a round trip, or for three seconds if a connected shore is silent. A shore on 0.2.0 never answers, and is always named.
