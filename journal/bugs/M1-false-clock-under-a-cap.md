# M1: a false clock breaks a cap (open)

**Seen.** In random attacks on 40 boats under a cap of 0.3, 2 of 60 had honest boats over it. Both lied about the schedule's clock, and the worse reached 38%. It was so before [the floor](D5-one-liar-stops-a-release.md) too.

**Cause.** Three beacons that agree make a boat's clock leap, and without signed talk one liar can send all three. The leap spreads by a hop a round, and a station between the old rests and the new is busy in both sets of spells.
At a lone relay it may not spread at all: one was seen to stay 180 ms behind for a minute. As read, the beacons from behind it outvote those from ahead.

**Test.** `nor_does_a_false_clock_break_the_cap` is expected to fail. A liar that speaks in every control slot shows it on about one seed in twelve.

**Tried.** A boat whose rests had moved by over 15 ms neither claimed nor sent for four rounds. That mends the leap that spreads, but not the one that sticks: 3 runs of 64 were still over, at up to 35%.
It also let that liar slow the fleet fourfold, for twofold, so it was not kept.
