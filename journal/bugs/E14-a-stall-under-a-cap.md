# E14: a capped fleet stood still for twelve minutes

**Seen.** In the swarm's story 92000369: 26 boats on a channel with interference, 40% loss and a cap of 0.3. Three boats still lacked a release, and for over 800 s no chunk moved.
Every station pleaded, shore too. It then moved again by itself, and settled after 2,984 s of the 1,800 allowed.

**Cause.** They were pleading for a delta that no station had. All kept two deltas, so version 7's had made way for those of 8 and 9. Both were then recalled, and the newest live release is always in demand.
Three boats were fetching the model of 7. They took its delta for one that could be had, dropped the model, and fetched that of its base. Then they waited for the delta until they starved, which takes 12 minutes under that cap.

**Fix.** A delta that only rollbacks have put in demand again is not counted on until a chunk of it has come. The boat asks for it first, since shore keeps more deltas than boats do, and asks for the model's blocks too.

**Tests.** `and_a_delta_that_was_cleared_away_before_rollbacks_is_not_waited_for` fails without it. `though_it_is_used_if_shore_has_kept_it` holds the other side.
The story now settles in 1,737 s. On five other dice it takes 1,460 to 1,861 s, and no chunk waits over 106 s. It took up to 2,872 s on those, with a stall of 811. Two of the five are still just late, which is [E7](E7-late-fleets.md).

**Cost.** Where shore has the delta, a boat may fetch a few blocks before its first chunk comes. Where nobody has it, stations still ask for it until a newer release is live.

**The fix at first made a boat panic** if it repaired the factory version after every release was rolled back. That version has no delta to ask for. The swarm's seeds 30, 82, 92 and 291 showed it, in `the_swarm_finds_nothing`.
