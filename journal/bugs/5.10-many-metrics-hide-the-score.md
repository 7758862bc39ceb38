# A `health` with many metrics hid the score

**Found by** an independent check of staged rollouts, on real daemons.

**How it showed.** With a figure for each of 40 classes, shore saw no score, and a release at 0.10 was not recalled.

**Cause.** A boat kept the first 32 names that it ever saw.

**Fix.** It always keeps the score and the watched metrics, and up to 256 names in all besides. A name with no recent
value gives up its place.

**Tests.** `no_number_of_other_metrics_hides_a_watched_one`, in `verdict`, `healthy_must_be_shown`.

**Cost.** About 1 kB of memory for each metric that `health` prints, at the usual period.

**What is left.** A metric beyond the first 256 is kept only once a stage names it, so it has no baseline, and its stage
is held with an alert.
