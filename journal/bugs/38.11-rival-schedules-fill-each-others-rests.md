# 38.11: after restarts, rival schedules fill each other's rests (partly fixed)

**Found by** a run of 1,000 daemons with faults ([732](../732-faults-and-power-cuts-on-many-machines.md#faults-make-a-delivery-harm-control)).

**Seen.** When shore was lost and boats restarted forty at a time, control lost 8.8 points more in a minute, and 19.7 at the worst boat. The limits are 3 and 10. A simulated replay gave 19.5 and 42.

**Cause.** Dozens of boats began schedules, whose spells came at unrelated moments, and for a while with two periods. Restarted boats also listened too briefly to hear of the live schedule.

**Fix.** A new schedule, and a boat that joins it, keep the spells of the last one. Word of longer rests spreads at once, and a restarted boat listens for two whole rounds.
That replay now gives 2.7 and 9.7. [Entry 911](../911-rival-schedules-rest-together.md) has each cause.

**Left.** Other replays gave up to 3.9 and 13.7. Rivals' spells still part when the share changes while they last. No real daemons have repeated the run.

**Tests.** `a_schedule_that_follows_another_has_its_spells_at_the_same_moments_and_no_longer_a_latency`, `a_boat_that_changes_schedules_keeps_its_spells_if_jitter_explains_the_difference`,
`beside_other_traffic_it_listens_for_as_much_longer_as_rounds_take`, `in_spells_a_sender_leaves_out_a_symbol_for_each_that_it_hears` and `a_load_that_calls_for_longer_rests_is_told_at_once`.

**Cost.** Beside other traffic, a boat that has just started waits about 33 s, for 14, before it begins a schedule of its own for a 45 MB delta.
