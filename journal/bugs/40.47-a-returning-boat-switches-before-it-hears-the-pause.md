# 40.47: a returning boat switches before it hears the pause

**Open. Found by** the control of the check behind [40.42](40.42-a-pause-that-stops-no-boat-in-reach.md), on real daemons, with no rotation.

**Seen,** once in nine runs. A boat that had missed both a release of 20 kB and its pause came back into range, on links of 20 Mbit/s. Within three seconds it ran the
version, and it had not heard the pause. `pause` and `status` had named it as a boat that may still switch. The code from before that fix showed nothing in
eight runs, which is too few to tell the two apart, and 40 simulated runs of each showed nothing.

**Likely cause,** not traced. A pause is no record, so a neighbour only brings its next telling forward when it hears a boat whose records differ, and does that at most
every eight seconds. The stage and a tiny delta can arrive first.

**A fix** would tell a release's pause before its stages, or have a boat that has just caught up wait for a telling.

**Test.** None, since no run that repeats exactly has shown it.
