# V3: shore has the only copy of an old delta, and cannot repair it (open)

**Seen.** With 18 releases out, one chunk of version 3's delta was corrupted at shore. `stage 5` exited 0 before the scrub had found that, and no boat got the version. `status` showed version 3 as
"downloading". Once the damage was known, `stage 6` was refused as cleared away.

**Cause.** Boats keep only the newest twelve deltas, and shore's older ones have no parity. One bad chunk cuts the chain for every version from there to the oldest that is built. Importing the damaged version's bundle mends it.

**Test.** `nothing_waits_for_what_is_gone::even_after_an_old_delta_has_lost_a_chunk`, expected to fail. No fix has been tried.
