# Small fleets missed every sickness that came late

**Found by** the random stories ([entry 308](../308-small-fleets-and-what-stays-open.md)).

**How it showed.** Among 30 boats, 88 of 1,000 sick releases were missed because they failed at a later time of day.

**Cause.** A fleet of under 60 held no boat back, so a late fall of every boat gave the same reports as a storm.

**Fix.** Such a fleet holds back a tenth of its boats, if that is at least two. So fleets of 20 or more have a holdback.
Together with [7.12](7.12-a-newer-rollout-ends-the-holdback.md), among 30 boats with a past on seed 5001, the misses fell
from 107 to 76, the good releases recalled from 19 to 15, and the unfinished good rollouts from 55 to 23.

**Tried, and not kept.** One boat of six held back cut the misses from about 175 to 124, but recalled 39 good releases for
28, on the word of one boat. Two of twelve cut them from 142 to 117, and the good recalls from 24 to 11. That keeps a sixth
of the fleet on the old model for a day after every release, so it is left to `--hold-back`.

**Tests.** `from_twenty_boats_up_a_late_sickness_is_told_from_a_storm`, in `verdict`, fails without the fix.

**Cost.** In a fleet of 20 to 59, two to five boats get each release a day later.

**What is left.** Under 20 boats nothing has changed, and `a_late_sickness_of_twelve_boats_is_recalled` is expected to fail.
A sickness of one or two boats is [bug 7.2](7.2-a-sick-island-only-alerts.md).
