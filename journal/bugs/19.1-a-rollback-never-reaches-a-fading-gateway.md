# 19.1: a rollback never reaches a gateway whose link fades

**Found by** an independent check of the mesh, on real daemons.

**How it showed.** After 184 releases, a gateway on a 128 kbps link with a 12 s fade each minute never got 7 of 12 rollbacks.

**Cause.** Shore sent every record that the gateway lacked, in order of tag. A gateway always lacks those that it has forgotten,
so each connection began with the same 2 MB.

**Fix.** A gateway is sent only the records that it would keep, and rollbacks first. See
[314](../314-what-crosses-a-slow-backhaul.md), which also has the drafts that were wrong.

**Test.** `forgotten_manifests_do_not_fill_each_connection`.

**Cost.** None. The fix is at shore, so it also serves a gateway on 0.2.0.
