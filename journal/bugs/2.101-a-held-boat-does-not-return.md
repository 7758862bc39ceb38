# 2.101: a held boat does not return to its version, in three ways

**Found by** an independent check of boats and upgrades.

| Seen | Cause | Fix | Test |
|---|---|---|---|
| `data/` was put back to the time of an earlier hold. The boat stayed on that hold's version throughout a later one. | The version in the data folder capped the second place's, whichever hold was later. | The version goes with its hold, so the later hold's counts. | `the_file_of_an_earlier_hold_does_not_name_a_later_ones_version` |
| The boat lost `data/` just after the crew's `hold` had exited with 0, and stayed on the factory model. | Only the lease had reached the second place. | The lease names the version, and the boat returns to that. | `the_lease_alone_brings_it_back_to_a_version_that_it_has_lost` |
| A revert fell past a corrupt fallback. The boat repaired that, and stayed on the factory model. | After a rollback, a hold passed to a missing version only if that had been displaced. | It passes to a damaged one too. | `a_revert_past_a_corrupt_fallback_ends_on_that_once_it_is_repaired` |

The first fix of [2.86](2.86-a-restart-moves-a-boat-that-is-held-on-its-fallback.md) caused the first of these.

**Cost.** In the third case the model changes twice during the hold, where it changed once.
