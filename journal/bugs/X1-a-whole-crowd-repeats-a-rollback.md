# X1: a whole crowd repeats a rollback, and breaks the cap

**How it shows.** In the swarm's story 61000344, 296 boats lie behind one relay, on a channel with a cap of 0.5. A rollback fills the air with over 6,000 frames a second,
and a radio is 63% busy. Every boat that is on hears the rollback in time. On 24 other seeds of that story the busiest radio was over 20% on six, and over the cap on one.
Before the fixes it was never over 12%.

**Cause.** The fix of [D13](D13-a-rollback-in-a-crowd.md) draws the lot among the neighbours that are as far from shore as the boat is. Here each of the 296 counts none, so each speaks
every time, and at the shortest period, for six seconds. On a seed that keeps the cap, each counts about 290. A neighbour's distance is unknown until it has said it,
which is the likely reason, but that was not traced.

**Still open.** No fix has been tried. One would be to count a neighbour whose distance is unknown as a rival too.

**Test.** `verify/known-bugs/cases/swarm/X1-61000344.toml` is expected to fail.
