# E8: the cap is broken in a few of the swarm's stories

**Seen.** Among hundreds of boats on links, one station's air was 63% full under a cap of 30%. The cap was also broken among four boats on a channel.

**Cause.** Not traced.

**Open.**

**Tests.** `verify/known-bugs/cases/swarm/E8-*`. A change to the protocol can move such a story off its bug, so look for `radio.share` in what it prints.
