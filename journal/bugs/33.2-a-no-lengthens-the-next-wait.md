# 33.2: a boat that had imported its stage asked only every 22 seconds

**Found by** an independent check of switching.

**Seen.** A boat out of shore's range missed three gaps of 8 seconds between survey lines.

**Cause.** A bundle has no list, so the boat stayed in doubt for good. Each no began the 20 seconds of waiting for claimed records
again. A neighbour whose records always differ had the same effect.

**Fix.** The boat notes its doubts at each no. The wait begins again only for a doubt that is new, such as a digest that no neighbour had
then, and at most once between two askings. To begin it only when doubt follows no doubt would have been simpler, but the lasting
doubt would then have hidden a newcomer that knows of a rollback.

**Test.** `only_a_new_claim_of_more_records_delays_the_next_asking`.

**Cost.** None. A captured neighbour that keeps changing its digest can still slow the askings to the old pace.
