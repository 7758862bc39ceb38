# U1: with signed talk, a recording of shore's beacon is believed (open)

**Seen.** As [a suspicion](F6-suspicions.md), and then in a unit test. One beacon of shore's, played an hour later, makes a boat join the schedule that it describes.

**Cause.** Shore always counts as proven, and a signature on talk has no time in it. Boats share no clock by which one could be judged.

**Harm.** It is a false schedule, as any captured boat can make without signed talk. It stays within [the limits](D11-false-pace.md) and ends with its lease, and [the floor](D5-one-liar-stops-a-release.md) feeds a boat that it starves.

**Test.** `with_signed_talk_a_recording_of_shores_beacon_is_not_believed` is expected to fail.

**Tried.** Shore's word on a schedule counted only once it had been heard to send, as a relay's does. That passes the test, and cost under 1% in peace (two fleets, ten seeds each).
But the same beacon, recorded from two boats, still made the boat join, and whoever can record one can record two. So it was dropped.

**Not tried.** A boat could have the teller sign a fresh number before it joins. That is a round trip for each boat in control slots that are full already.
