# E14: a capped fleet stood still for twelve minutes (open)

**Seen.** In the swarm's story 92000369: 26 boats on a channel with interference, 40% loss and a cap of 0.3. Three boats still lacked a release, and for about 700 s no station was sent a symbol that it needed.
The schedule ran and pleas went out in that time. It then moved again by itself, and settled after 2,984 s of the 1,800 allowed.

**Cause.** Not traced, and no fix was tried. Unlike [E7](E7-late-fleets.md), it is a stall.

**Test.** `verify/known-bugs/cases/swarm/E14-92000369.toml`.
