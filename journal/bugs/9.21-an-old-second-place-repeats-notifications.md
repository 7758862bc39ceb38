# An old second place sends archived notifications again, under their old ids

**Found by** an independent check of the record of clients' requests.

**How it showed.** The second place was put back to an old copy, and a recall that had been archived was notified again.

**Cause.** A route forgets an entry once it is archived, and the old place brings it back.

**Not fixed.** The route cannot tell such an entry from one that only a late second place has, which must be told. The
repeat has the same id, which the manual tells receivers to drop.

**Test.** There is none.
