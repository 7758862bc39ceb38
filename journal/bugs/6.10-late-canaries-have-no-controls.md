# Canaries that heard of their stage late were compared with nobody

**Found by** an independent check of staged rollouts, on real daemons.

**How it showed.** Three canaries heard of their stage 150 s late. A storm over all twelve boats recalled the release
"with no other boat's word to compare".

**Cause.** Boats that had heard of the stage at another time were left out, and an empty list was taken to mean that
every boat ran the release.

**Fix.** If no unstaged boat heard of the stage with the canaries, all of them are compared, for falls within the soak.

**What failed.** Counting any fall against baselines from different weather recalled 17 good releases of 1,000 among
three boats, for 12.

**Tests.** `canaries_that_hear_of_their_stage_late_are_still_compared_with_the_other_boats`, in `verdict`,
`evidence_names_its_release`.

**Cost.** None that was measured.
