# 12.1: one hello before a fade ends a restore

**Found by** an independent check of restores.

**Seen.** A restored shore heard one hello, and the link faded. It called itself caught up, and took a second version 2.

**Cause.** Doubt about a neighbour lapsed after 15 s of silence, or 120 s in all, and the lack of doubt counted as agreement.

**Fix.** A restored shore needs [the proof](../303-when-a-restore-has-caught-up.md), which begins with an equal digest. No timer ends the wait.

**Tests.** `no_timer_ends_a_restore`.

**Cost.** A shore whose radio only receives waits until someone mends it or vouches.
