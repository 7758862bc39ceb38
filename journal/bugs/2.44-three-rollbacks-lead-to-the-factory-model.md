# 2.44: after three rollbacks a boat reverts to the factory model

**Found by** an independent check of recorded runs.

**Seen.** A held boat had run 2 to 5. After the rollbacks of 5, 4 and 3 it stayed on 1.

**Cause.** It keeps three fallbacks, and forgot that a fourth had ever loaded. The hold then took 2 for a new version.

**Fix.** The mark `Displaced` remembers it. Once only one fallback is left besides the factory's, the boat rebuilds the newest such version, if its disk has the deltas. Otherwise it fetches that after the revert, and a hold from before the revert does not bar it. At first no hold did, which was [2.85](2.85-a-displaced-version-breaks-a-later-hold.md). We chose not to refill all three places after each rollback, which could cost the fleet a download of a whole model.

**Tests.** `three_rollbacks_lead_a_held_boat_to_the_version_before_them`.

**Cost.** One more mark for each release, and one build after a second rollback. Three rollbacks at once still load the factory model on the way.
