# I2: a release that nearly mended a fall was recalled

**How it showed.** The fleet had fallen from 0.95 to 0.70 for good, and twenty minutes later came a release that scored 0.915. Shore recalled it, and so put the canaries back on 0.70.

**Cause.** It came with [the usual score](B-passing-weather.md). That became the baseline once six scores were within half a drop of it, which noise brought about. The version then fell short of a baseline that only it had set.

**Fix.** The scores must be all the way back.

**Test.** `a_release_that_nearly_mends_a_fall_of_the_whole_fleet_is_not_recalled`.

**Cost.** A drop of 0.05 that a young storm had masked was recalled 30 times in 1,000, by the same noise. Those are now held with an alert, as the other 970 were.

**An independent check** tried releases that score 0.925, 0.93 and 0.94, in stages and straight to 100%. Each reached every boat.
