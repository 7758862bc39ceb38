# A late storm that spared a few boats recalled a good release

**Found by** the stories with a past.

**How it showed.** Long after a rollout, a front crossed half the fleet before it reached the held-back boats. Or it struck
half of the 18 boats that were left on an older version. Shore recalled the version, which often set off
[bug 7.16](7.16-a-rollback-in-a-storm-recalls-another.md).

**Cause.** The plain rule asked for most of the boats, or for a chance under 2%. That suits one soak, but shore looks for
as long as boats run a version.

**Fix.** After a release's first trial, falls from after the soak must strike most of its boats. They must also strike two
in three, counting those that have moved on, or have a chance under 0.2%.

**What failed.** In small fleets this traded one error for the other. Among 12 boats it saved 5 good releases and missed 6
more sick ones, so it applies only above 30 boats. Asking for nine in ten, and in the first trial too, missed 11 more.

**Test.** `a_late_storm_that_happens_to_spare_the_held_boats_recalls_nothing`, in `verdict`, which fails without the fix.

**Cost.** A late sickness of under half the fleet is left to the lots. Among 100 boats, with all the fixes of
[entry 348](../348-a-fleet-with-a-past.md), about six more sick islands of 97 were missed.
