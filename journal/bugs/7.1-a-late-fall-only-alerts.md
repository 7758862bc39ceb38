# A late sickness with no holdback only alerted

**Found by** the outside check on real daemons.

**How it showed.** Six of twelve boats fell from 0.9 to 0.5 after the rollout, and the other six stayed well. Shore raised
an alert. Version 0.1.0 recalled the release.

**Cause.** Once every boat ran the release, a late fall was compared only with boats that had not yet run it as long. With
a short soak there were none.

**Fix.** Falls that last three minutes beside steady neighbours recall, if they strike most of a stage or half the fleet.
See [entry 306](../306-falls-beside-steady-neighbours.md).

**What failed.** At first one steady boat was enough to compare with. A single boat that always scored zero then turned
every storm into a recall.

**Tests.** `a_late_fall_of_half_the_fleet_is_recalled`, in `verdict`, `falls_beside_steady_neighbours`, which fails
without the fix. The outside check demands a recall of its story again.

**Cost.** A storm that lies for three minutes over half to three quarters of a fleet of up to 30 boats, and spares the
rest, recalls a good release.

**What is left.** A late fall of nearly every boat is just what a storm gives, so with no holdback it only alerts.
