# Canaries that heard of their stage late were compared with nobody

**Found by** an independent check of staged rollouts, on real daemons.

**How it showed.** Three canaries heard of their stage 150 s late. A storm over all twelve boats recalled the release
"with no other boat's word to compare".

**Cause.** Boats that had heard of the stage at another time were left out, and an empty list was taken to mean that
every boat ran the release.

**Fix.** If no unstaged boat heard of the stage with the canaries, all of them are compared.

**Tests.** `canaries_that_hear_of_their_stage_late_are_still_compared_with_the_other_boats`, in `verdict`,
`evidence_names_its_release`.

**Cost.** The two sides then have baselines from different weather. Among three boats, on seed 1, good releases recalled
rose from 12 to 17 in 1,000, and sick ones recalled from 487 to 501. Other changes were measured with this one, which is
the likely cause.
