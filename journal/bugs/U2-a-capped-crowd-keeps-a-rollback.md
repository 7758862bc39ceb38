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

## Where the crowd spoils the relay's frames

**Seen.** A boat that hears only the relay does suffer the collision, if senders out of its range can spoil a frame, as on real air. With `interference = 1.3`, 12 seeds of 48 took over 10 s, and the worst 59 s.

**Cause.** The relay needs the air to itself, and did not know that it was the relay. A young fleet has no hops to tell it by.

**Fix.** Hellos slow down with the count of a station's neighbours. So a neighbour that says hello four times as often as this boat is heard by at most a quarter as many (`sync/outliers.rs`).
A boat with such a neighbour also sends halfway between the volleys, when the crowd is quiet. No message has changed.

**Test.** `even_if_the_crowd_is_near_enough_to_spoil_the_relays_frames`, on 100 seeds. It was expected to fail.

| The crowd, with `interference = 1.3` | Seeds | Over 10 s before | Now | The worst now |
|---|--:|--:|--:|--:|
| 120 at 1 Mbps | 24 | 6 | 0 | 2.1 s |
| The same, with `propagation = "physical"` instead | 24 | 4 | 0 | 3.3 s |
| 400 at 1 Mbps | 6 | 6 | 0 | 1.0 s |
| 120 at 250 kbps | 12 | 7 | 0 | 8.7 s |
| 120 at 100 kbps | 12 | 6 | 4 | over 28 s |

**Cost.** Five more frames from each such boat. The busiest radio's worst was 13.9% for 12.1% at 250 kbps, and 13.8% for 13.3% amid a release, with eight outliers round a crowd.
A liar that says hello often has its neighbours send eleven volleys for six.

**Still open.** At 100 kbps even the outlier's hellos are about a minute apart, and the crowd's are never over three minutes, so the relay often cannot tell. Its extra frames are 4 s later there too.
`even_if_it_spoils_them_on_the_slowest_channel` is expected to fail.

**Tried.** A boat also took itself for a relay if under an eighth of its neighbours had said that they were further out. Then it sent three frames between two volleys, for one.
These are 40 seeds each, with 120 boats at 100 kbps under a cap of 0.2:

| | 70 s after the fleet's start: over 10 s | Over the cap | After 15 minutes: over 10 s | Over the cap |
|---|--:|--:|--:|--:|
| As it is | 28 | 8, at up to 24.1% | 10 | 0 |
| By hops too | 30 | 24, at up to 24.8% | 6 | 1, at 21.6% |
| And three frames between | 27 | 39, at up to 29.9% | 4 | 7, at up to 25.3% |

Neither helps a young fleet, and the cap has no room for them. Both were dropped. As it is, the worst of those runs took 91 s.
