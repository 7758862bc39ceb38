# Z20: a boat stayed on the factory version, though its disk could repair its fallback

**Seen.** By an independent check of [Z17's first fix](Z17-a-repair-whose-base-is-corrupt.md), which brought it, on real daemons. Versions 6 and 5 were rolled back, and 4 and the factory version were corrupt.
Ten boats in 32 loaded the factory version and stayed there, one of them for all the 64 s that it was watched.

**Cause,** by reading. The revert repaired the factory version before the builder did. Only the builder's own repairs end its 180 s wait after a build that failed.

**Fix.** Z17's second fix keeps the revert from falling that far: 48 boats of 48 went straight to version 4. The wait itself is as it was.

**Test.** None. It is a race, which the node's bench did not reproduce.
