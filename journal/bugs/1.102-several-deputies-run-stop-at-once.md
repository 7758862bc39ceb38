# 1.102: the deputies of several dead daemons all run `stop`

**Found by** the outside check, on seed 9407.

**Seen.** A daemon was killed three times while it owed a `stop`. At the deadline, `stop` ran three times within 0.1 s. On another boat two of them overlapped.

**Cause.** Each run appointed a [deputy](../261-a-deputy-keeps-the-deadline.md), and only a run's first command ended those before it.

**Fix.** A new deputy relieves those that are still waiting. One that is due sooner stays, and so does one whose `stop` has begun.

**Test.** `and_only_once_though_several_daemons_have_died`.

**Cost.** One search of the processes for each deputy.

**The rest of that seed's complaints.** A daemon cannot know whether a deputy or a killed predecessor has stopped the detector, and so may stop one that is off. See [1.13](1.13-a-restart-in-a-revert-stops-the-fallback.md).
