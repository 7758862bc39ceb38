# 19.5: a gateway throws away all that it is sent

**Found by** an independent check of the mesh, on real daemons.

**How it showed.** A gateway kept 0.11 MB of 9.6 MB, and shore's memory grew by 2.3 MB a minute.

**Cause.** Manifests delayed the first piece past the timeout. The gateway forgot its requests, ignored their pieces, and asked
for another megabyte every 20 s.

**Fix.** A download outlasts a timeout. Any piece or record renews the timer, and a peer is not asked again while it is still
sending. The gateway keeps 82% of what its link carries, headers included.

**Test.** `pieces_that_wait_behind_manifests_are_kept`.

**Cost.** None. The fix is at the gateway.
