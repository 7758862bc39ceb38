# 16.26: one track's old spare deltas shut out another track's release

**Found by** an independent check of shore's two places.

**Seen.** Forty releases on the default track filled a second place of twice the size that the manual asks for. `publish` on
another track exited with 6, also when repeated, and its delta was lost with `data/`.

**Cause.** Only the old deltas of a release's own track made room for it, though all tracks share the place.

**Fix.** The deltas that boats have stopped fetching make room, whatever their track. The one that is furthest behind its
track's newest goes first.

**Test.** `old_deltas_make_room_for_another_tracks_and_those_in_demand_do_not`.

**Cost.** A delta that can never fit pushes out the old copies of every track, and not only its own. Shore copies them again
from `data/`, unless `disk.deltas` has had them cleared away there.
