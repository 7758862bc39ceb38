# 19.6: a gateway whose link fades gets no chunk

**Found by** an independent check of the mesh, on real daemons.

**How it showed.** The link carried 3.1 MB in four minutes, and the gateway held nothing.

**Cause.** A channel's chunk took longer than a connection lasted, and what had come of it went with the connection.

**Fix.** The station keeps it, and asks from an offset. The gateway holds 2.1 MB after those four minutes.

**Test.** `a_chunk_that_takes_longer_than_any_connection_lasts_arrives` and `so_does_a_whole_model`.

**Cost.** Both ends need the fix.
