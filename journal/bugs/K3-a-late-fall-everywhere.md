# K3: a fall on every boat at once, after the last soak, is not recalled

**Seen.** A version goes to every boat and soaks well. Then every score falls. Shore alerts, and the version stays until someone rolls it back.

**Why it cannot be fixed.** Take two fleets on the same version. In one the version goes bad at noon, and in the other a storm comes over every boat at noon. No boat is left on an older version to
compare with, so the reports are the same, and any rule gives both the same verdict. A recall cannot be undone, and a rule that recalled here would recall a good release in every wide storm.
To try the older version on a few boats would tell, but no boat may step back without a rollback.

**Tests.** Expected to fail: `a_fall_of_the_whole_fleet_after_its_soak_is_recalled`. What holds: `a_fall_of_the_whole_fleet_after_its_soak_only_alerts_though_the_boats_restart`.
