# 2.70: a held boat stays on the factory model after its own is repaired

**Found by** an independent check of the mesh and the boat.

**Seen.** A boat was held on version 2 for 30 days. A file rotted out of range, and the boat fell to version 1. It repaired 2 beside shore, and stayed on 1.

**Cause.** A hold let a boat return to its version only if the data folder had forgotten running it. The rest was the rule of [A22](A22-holds.md), made before a hold knew its version.

**Fix.** A boat may always return to the version that it is held on. See [326](../326-a-hold-names-a-version.md).

**Tests.** `a_boat_returns_to_the_version_that_it_is_held_on_and_goes_no_further`, and `a_hold_that_ends_while_the_boat_has_no_model_binds_it_to_no_version`.
`a_hold_keeps_it_from_a_repaired_version_across_a_restart` asserted the bug. Its hold is taken after the fall instead, and its assertions are unchanged.

**Cost.** Corruption changes a held boat's model twice: to the fallback, and back.
