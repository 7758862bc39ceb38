# An export lacks the deltas that an island needs

**Found by** an independent check of boats.

**How it showed.** A boat missed 13 releases, and a crew carried an export to it. Both commands exited with 0, and the
boat stayed on version 1.

**Cause.** `export` took a boat's limit of 12 deltas, although shore keeps 64.

**Fix.** An export has every delta that its station keeps. That alone mends only a gap of one, since the boat clears
each old delta away before the next arrives. So while an import goes on, a boat keeps the deltas that are newer than
what it has built. `import` warns if they do not reach back to a model of the boat's.

**What else was tried or considered.** Keeping such deltas at all times needs no timer, but a boat with a gap would then
gather 64 of them. A whole model in the bundle would cover more than 64 releases, but 0.2.0 refuses a new kind of entry.

**Test.** `an_export_brings_back_an_island_that_has_missed_more_deltas_than_a_boat_keeps`, with 17 releases.

**Cost.** An export of 45 MB releases can take 2.9 GB instead of 540 MB. `--after` trims it.
