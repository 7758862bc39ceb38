# 28.3: a snapshot by an older shore erases what it does not know

**Found by** an independent check of suspected faults on real daemons, from a lead in a review of the design.

**Seen.** A shore on 0.3.0 began a volume of the shared log. The upgraded shores dropped the alert about a clone, and then gave a false
all-clear.

**Cause.** A snapshot replaced the whole state, and an older program writes none of the parts that it does not know.

**Fix.** A snapshot now says which edition of the state its writer knew. A shore that has applied as many entries keeps its own state if the
snapshot knows less, which protects every new field at any depth. One that has missed entries keeps the parts that the writer lacks, and the
code names every part, so that a new one must be classed. A newer shore follows such a heading with its own. See
[811](../811-snapshots-of-an-earlier-release.md).

**Tests.** `a_snapshot_of_an_earlier_release_keeps_the_parts_that_it_did_not_know`, for the snapshots of 0.4.0 and of 0.3.0, and
`a_shore_that_began_from_such_a_snapshot_takes_a_better_one_and_gives_none`.

**Cost.** Among mixed shores, a heading by the older release is followed by a second, so volumes are shorter.
