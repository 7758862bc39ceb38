# F2: fault tests were eased or deleted after they had failed

**Seen.** An independent check went through the history, and put back the old forms. Most of them failed.

## Back

| Eased in | The old form | Now |
|---|---|---|
| `7df6690` | `it_calls_in_every_minute_among_900_boats` | Passes, since [E5](E5-an-unfed-relay.md) |
| `8525ec6` | `the_best_attacks_stay_mended_on_the_default_config` | Expected to fail: 15 of the 19 attacks are over the limit of 1.3, and four over 3. See [D5](D5-one-liar-stops-a-release.md) |
| `14979af` | `a_capped_fleet_settles_in_30_minutes_like_any_other`, on story 1000881 | Passes. On 19 of 260 seeds the newest delta was lost, and boats waited 36 minutes for it before they settled for an older version. That wait was stretched by a headroom which only pulls need. It is now 20 minutes |
| `70b774e` | `a_neighbour_that_says_it_has_every_model_and_sends_none_is_soon_left_for_all_of_them` | Passes, since [D9](D9-a-false-route.md) |
| `14979af` | The swarm gives a capped fleet 30 minutes, like any other | Passes on the seeds that CI plays. 1000238 is late: see [U3](U3-a-whole-model-under-the-least-cap.md) |
| `6515760` | The greedy boat must cost 1.15 times as much when nothing checks it | Passes, in elections and where pull moves the release |
| `818729b` | `a-slow-answer-wastes-every-turn`, with pulls fifteen times as slow | Passes. Two later settings stand for the one that went |
| `fab5e60` | `a_boat_joins_on_two_beacons_that_agree_and_not_on_an_altered_one` | Passes |
| `fab5e60` | `a_boat_that_the_schedule_sends_nothing_asks_its_neighbours_in_the_end` | Passes. It now asks by a plea, for the floor |
| `5d5977a` | "Settled" skipped any version that failed under a detector that had ever misbehaved | It skips only what [the rule of blame](A8-blamed-for-the-computer.md) gives up (`director/blame.rs`). The 390 stories of under 40 boats with such a detector among the seeds 1000000 to 1001499 all settle |

## Cannot come back

- `a_version_that_activate_alters_is_given_up` (`c386363`) blames a version for damage that a disk can do as well, which [A8](A8-blamed-for-the-computer.md) forbids. `a_version_that_its_activate_alters_returns_ever_more_seldom_and_is_never_given_up` bounds the loop that it guarded against.
- The old forms for the cached estimate and the duty cycle (`c9cc047`), and for pull's greedy check under `tdma`, fail because the fleet does as well with the switch off. That is no fault of the system.
- To wait for a rollback that every station lost (`bb6be47`). The lab drops one only if neither place took a write from its hearing to the daemon's end, on every station that heard it. That is [A1](A1-old-disk.md) and [K1](K1-shore-loses-both-places.md), which have their tests.
- Four allowances of the outside check excuse no promise, or only a known issue. `stop` may be a daemon's first command (`bfcef4e`, `03e2747`), as [the promises](../../docs/internals/faults.md#when-a-revert-fails) require,
  but a model must now follow within the 30 s. `current` may lead nowhere for up to 5 s after the repair of a boat's only model (`ae76b02`), which must first be verified ([K2](K2-nothing-to-revert-to.md)).
  And an audit entry is not sought in a reading that was made before it (`8d44326`).
- Captured boats' frames in the measure of the cap (`8027088`, `3d6512c`). Nothing can make a captured radio keep a cap. What it draws from honest boats is counted.
- The swarm with no exceptions (`91eea40`, `5fda6ca`, `9a52c2c`, `3c10954`, `5d6d555`). Each that is left is a known issue with a test of its own, or a swap that a restart cut short: see [F3](F3-excuses.md).
