# Z30: a failed load goes back below a repaired version

**Seen.** By the outside check, on seed 7516. A boat fell from a corrupt version 9 to version 3, and began to load 14. Version 9 was repaired meanwhile. When 14 failed, the boat loaded 3 again, and moved on a second later.

**Cause.** The return to a repaired version is a move forward, except at a start ([Z14](Z14-a-start-below-a-repaired-model.md)). A failed load first goes back to what ran.

**Fix.** When a load fails, any version that was left for damage and is now repaired becomes a plain fallback again.

**Test.** `a_boat_steps_only_where_it_may::a_failed_load_goes_back_to_a_version_that_was_repaired_meanwhile`.

**Cost.** If the detector then refuses that version too, the boat keeps trying it, as it does any last-known-good.

**An independent check** found that this fix could load a repaired version that [the summary](A13-doubt-without-its-cause.md) names as rolled back (V31). With the fix out, that boat stayed where it was.
