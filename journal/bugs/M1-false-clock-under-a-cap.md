# M1: a false clock broke a cap

**Seen.** In random attacks on 40 boats under a cap of 0.3, 2 of 60 had honest boats over it, at up to 38%. Both lied about the schedule's clock. It was so before [the floor](D5-one-liar-stops-a-release.md) too.

**Cause.** Three beacons that agree make a boat's clock leap, and without signed talk one liar can send all three. The leap spreads by a hop a round, and a station between the old rests and the new is busy in both sets of spells.
At a lone relay it did not spread at all: the beacons from behind outvoted those from ahead, and one stayed 180 ms behind for a minute.

**Fix.** Under a cap there is no such vote, so a leap always spreads. And a boat whose rests have moved by over 15 ms neither claims nor sends for four rounds. With the silence alone, 3 runs of 64 were still over.

**Test.** `a_false_clock_in_every_slot_seldom_breaks_the_cap`. Such a liar was over the cap on about one seed in twelve, and now is on 2 in 400.

**Cost.** None without a cap. Under one, a liar that keeps the clock leaping leaves the whole fleet to the floor: under 0.3, 4 MB takes nine times as long, where it took twice as long. With signed talk that takes two boats, or a proven one.

**What was left.** An independent check played the first story on 450 seeds. Six were over the cap, at up to 38%, and none of the first 200 is with no liar. On seed 12 the liar makes three schedules begin apart, as in [E3](E3-two-schedules.md),
and a true clock is no better. Seeds 152 and 189 have one schedule, and keep the cap if the clock is true; they were not traced.

**Its cause.** On a later program, 3 seeds of 600 were over, at 33, 35 and 40%, and all were traced. The clock was not to blame. Shore's probe had failed, so every boat in its range held the probe's chunk, and was asked for it.
Several then probed at once, hidden from each other. Each probe takes 12% of the air. Twice, three of them met at one boat before any schedule had begun, and once, two met a schedule.

**Second fix.** Under a cap, a station that has lately heard another's probe leaves twice as long between its own batches. None of 2,000 seeds is now over, and the highest is 29.6%.
The test is `so_under_a_cap_does_one_that_follows_a_neighbours`.

**Its cost.** A probe that follows another's takes twice as long: 30 s under a cap of 0.3. The first is as quick as it was.

**Tried first.** Each boat kept quiet after a probe for up to nine times as long, by lot. Two seeds of 600 were still over.

**Still open.** Under a cap of 0.2 the same story is over on 4 seeds of 800, at up to 22%. Before the second fix it was on 5 of 300, at up to 24%. In two that were traced there is one schedule, and no probe.
A lone relay's clock was 90 to 190 ms behind its neighbours', and it sent while one of them did, in other spells. It had not leapt, and so was not silent. `nor_does_a_false_clock_break_the_cap` is expected to fail, and now plays that cap.
Under 0.3, an independent check found one seed over in 1,500 fresh ones: 6235, at 30.7%. It too has one schedule, and no failed probe.
Under 0.5, or with a false schedule or phase besides, none of 100 seeds was over.

**Tried for that.** A boat that heard one beacon from over 15 ms ahead kept silent for two rounds, whether or not it leapt. One seed of 1,800 was then over, at 20.5%, and two false clocks slowed six fleets about as much as before.
That is no cure, and one false beacon could then silence a sender, where it takes three. It was not kept.

**Another independent check** paused a boat, restarted shore and cut a fleet of 24 in two amid a capped release. With no liar, six seeds took as long as before the fix. A false clock stopped none of six, which took two to six times as long.
