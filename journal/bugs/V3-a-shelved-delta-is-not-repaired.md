# V3: shore has the only copy of an old delta, and cannot repair it

**Seen.** With 18 releases out, one chunk of version 3's delta was corrupted at shore. `stage 5` exited 0 before the scrub had found that, and no boat got the version. `status` showed version 3 as
"downloading". Once the damage was known, `stage 6` was refused as cleared away.

**Cause.** Boats keep only the newest twelve deltas, and shore's older ones have no parity. One bad chunk cuts the chain for every version from there to the oldest that is built. Importing the damaged version's bundle mends it.

**Fix.** [N2's](N2-only-copy-of-a-release.md): the second place has every delta that shore keeps, and gives back a chunk as soon as a start, a build or the scrub misses it. Each spare copy is itself checked every
six hours. Just after a start, no version is called cleared away until that place has been asked. Parity would have taken less room, but mends only a few chunks, and is no help for N2.

**Test.** `nothing_waits_for_what_is_gone::even_after_an_old_delta_has_lost_a_chunk`. **Cost.** See N2. A second place that is too small for the older deltas does not protect them.

**An independent check** read the fix for its edges, and found nothing. It ran only the tests that there were.
