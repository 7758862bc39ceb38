# A sick release that went straight to every boat in a storm was healthy

**Found by** a comparison of the tests with those of 0.1.0 (entry 107).

**How it showed.** Boats scored 0.95 for an hour, and 0.70 in a storm. A release that scores 0.70 in any weather went to
all of them at once, and passed.

**Cause.** The only comparison was with the five minutes before the stage.

**Fix.** A boat keeps the median of each metric over its last five to eight hours. If a release leaves no boat to
compare with, and the boat is then a drop below that median, it reports the median as the baseline of a stage that does
not exist. The format of a report is unchanged, and an older shore ignores it. The boat is well only once it is back
within a drop of that level. Shore alerts, and does not recall, since a good release in a lasting storm gives the same
reports.

**Tests.** `a_release_that_goes_straight_to_every_boat_in_a_storm_passes_only_once_the_boats_recover`, in `verdict`,
`healthy_must_be_shown`.

**Cost.** A good release that is sent that way waits for the storm to end, or for `promote`. A boat keeps 512 bytes more
for each metric.

**What is left.** The median is in memory until a stage needs it, and begins again at a start or a switch. A storm that
fills over half of what the boat remembers is its usual level.
