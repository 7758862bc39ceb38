# U2: under a cap, a rollback was slow to leave a crowd (open in part)

**Seen.** 120 boats and their only relay all hear shore, on a channel of 1 Mbps under a cap of 0.2. On 3 seeds of 12 the boats behind the relay heard a rollback after 16 to 20 s, and in an older fleet after up to 65.
Before the fixes of [X1](X1-a-whole-crowd-repeats-a-rollback.md) and [Y2](Y2-a-crowd-on-a-slow-channel-breaks-the-cap.md) it took 2.5 s at most, and up to 60% of the air.

**Cause.** The relay is as far from shore as the crowd, so it repeats the rollback by the same lot, which seldom falls on it. Its own pushes went by Trickle, which the crowd's inventories silenced after the first.

**Fix.** On a channel under a cap, every boat sends a new rollback six times, whatever it hears (`sync/volleys.rs`). It does so at fixed times after it learnt of it. A crowd learns from one frame, so its frames collide,
and 900 take little more air than 30. A boat that hears only the relay hears no collision. These volleys replace Trickle's pushes there.

**Tests.** `and_a_rollback_soon_gets_past_its_only_relay_on_a_channel` and `under_a_cap_each_boat_of_a_crowd_sends_each_new_rollback_six_times`. The worst of 24 seeds took 1.6 s. Among 900 it took 0.4 s, for 23.5.

**Cost.** Amid a release under 0.2, the busiest radio is up to a point busier: 18.1% for 17.0%. Volleys are 1.2 s apart, or as far as the cap demands. That is 4 s at 250 kbps under 0.2 in a crowd of 16 or more, and 8 s at 100 kbps.
So at 100 kbps, a rollback that is lost twice takes 17 s to leave such a crowd. It took under 2 s there, and a third of the air. Made-up names can do the same, and no more.

**Tried first.** A boat that heard no repeat from its neighbours further out believed in only eight rivals. That did nothing in a young fleet, which does not yet know its distances.

**An independent check** found no way to overflow a volley, which holds four rollbacks at most. It held with two relays that cannot hear each other: 1.6 s at worst on 24 seeds. But the volleys of a few boats broke the cap ([W7](W7-a-few-boats-break-the-cap.md)).

**Still open.** A boat that hears only the relay does suffer the collision, if senders out of its range can spoil a frame, as on real air. With `interference = 1.3`, 12 seeds of 48 took over 10 s, and the worst 59 s. With no volleys it was 14, and 40 s.
With `propagation = "physical"` it was 6 of 24. `even_if_the_crowd_is_near_enough_to_spoil_the_relays_frames` is expected to fail. The relay needs the air to itself, and does not know that it is the relay.
One such frame from each of 120 boats is 2% of ten seconds at 1 Mbps, and it takes several. A release leaves about 2% of that cap, so this was not tried.
