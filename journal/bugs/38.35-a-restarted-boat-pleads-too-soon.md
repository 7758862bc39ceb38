# 38.35: a boat that restarts beside other traffic pleads too soon

**Seen.** In the simulator, while tracing why a delivery is slow when a twentieth of the boats lose power in each half minute, beside 5% of other traffic.
In one run of 1,000 boats there were 964 pleas, nearly all from boats that had started about 40 seconds before. The fleet turned wary and dropped its timetable.
On another fleet, vessel control lost 44 points more in one minute.

**Cause.** The floor sets the wait for a stream's first chunk when the boat first wants that stream. A boat that restarts wants it at once, and learns of the other
traffic a few seconds later. So it kept the 40 seconds of a silent channel, although a chunk then comes every 45 to 60 seconds. A holder that answers such a plea takes it
for a sign of a liar.

**Fix.** While a boat keeps to spells, its first wait is worked out afresh, from when it first wanted the stream. That moment never moves, so no word about traffic can put starvation off for ever.

**Test.** `a_boat_that_learns_of_other_traffic_after_its_start_starves_no_sooner_for_that`. [Entry 951](../951-restarts-beside-other-traffic.md) has the runs.

**Cost.** A boat that restarts beside other traffic, and really is starved, pleads after two to four minutes, as any other boat there does. A silent channel is as it was.
