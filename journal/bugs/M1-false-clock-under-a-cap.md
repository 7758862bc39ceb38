# M1: a false clock breaks a cap

**Seen.** In random attacks on 40 boats under a cap of 0.3, 2 of 60 had honest boats over it. Both lied about the schedule's clock. The worse reaches 38% on one seed of six. It was so before [the floor](D5-one-liar-stops-a-release.md) too.

**Cause, as read.** Three beacons that agree make a boat's clock leap, and without signed talk one liar can send all three. Its neighbours then rest at other times than theirs do, until the leap has spread.

**Open.** No fix has been tried. A boat could keep silent in both sets of rests for a round or two after a leap.

**Test.** `nor_does_a_false_clock_break_the_cap` is expected to fail.
