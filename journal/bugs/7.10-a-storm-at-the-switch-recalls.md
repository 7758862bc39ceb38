# A storm that began as a stage switched recalled a good release

**Found by** the random stories. [Entry 306](../306-falls-beside-steady-neighbours.md) brought it in, so no release has it.

**How it showed.** Among 100 boats, the good releases recalled rose from 5 to 10 in 1,000. Seven of the ten read like "6 of
94 staged boats went from 0.901 to 0.849 in score, while the other boats went from 0.900 to 0.901".

**Cause.** Falls that come with the switch recall if the boats' group mates are steady. A mate counted as steady unless it
had fallen from its own baseline. Mates of a later stage took that baseline in the storm, and so were as low as the fallen
boats without having fallen.

**Fix.** A mate is not steady if it is a drop below its level at the time of the fallen boat's baseline.

**Test.** `a_storm_over_a_region_that_begins_as_a_stage_switches_recalls_nothing`, in `verdict`, which fails without the
fix. Its first form, with a wider storm and a smaller stage, passed without the fix too.

**Cost, and what is left.** [Entry 332](../332-mates-are-measured-from-one-baseline.md) has both.
