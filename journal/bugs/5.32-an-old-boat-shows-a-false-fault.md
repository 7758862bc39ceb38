# Boats on 0.2.0 with no score show a false fault under a new shore

**Found by** an independent check of upgrades.

**How it showed.** Under an upgraded shore, boats on 0.2.0 whose `health` prints only named metrics were shown with a
fault. The verdict was not affected.

**Cause.** A new shore always signs the score into a stage, and an old boat complains of each watched metric that it
lacks.

**Attempt.** Shore left that complaint out of its view if the boat gave every metric that the newest stage needs. That took 15
lines, and the test below passed with it. We took it out again, because its only use was to serve an old program, and it had
to match that program's wording. The false fault ends when the boat is upgraded.

**Test.** `an_old_boat_with_only_named_metrics_shows_a_false_fault`, in `verify/open-bugs`, is expected to fail.
