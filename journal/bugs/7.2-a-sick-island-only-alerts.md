# A sickness of a few boats only alerted

**Found by** a comparison of the tests with those of 0.1.0 (entry 107).

**How it showed.** An island of 18 boats among 200 was away during a rollout, and fell as it switched. Shore only alerted.
So it did for an island that fell while shore was down for the whole last stage.

**Cause.** Those boats were in no toss, or their controls had switched by the time that shore looked. The plain rule asked
for a sixth of the fleet, and was not applied at all while a holdback gave the lots a say.

**Fix.** Lasting falls that came with each boat's own switch recall, once they are on three boats and more than a
twentieth of the fleet, and the other boats are steady. See [entry 306](../306-falls-beside-steady-neighbours.md).

**Tests.** `an_island_of_18_among_200_that_falls_in_a_late_soak_is_recalled_for` and
`so_is_one_that_fell_while_shore_was_down_for_the_whole_last_stage`, in `parts`.
`falls_that_came_with_the_switch_recall_once_they_are_more_than_a_twentieth`, in `verdict`. All fail without the fix.

**Cost.** More than a twentieth of the fleet, if captured, can recall a good release. So can a storm that meets a
returning island just as it switches.

**What is left.** Fewer boats give the same reports as liars do. `a_release_that_sickens_only_two_boats_is_recalled` is
expected to fail.
