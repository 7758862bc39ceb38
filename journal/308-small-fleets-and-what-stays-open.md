# Small fleets, and what stays open

## A holdback under 60 boats

The largest kinds of miss in a small fleet are a sickness of one or two boats, and one that comes at a time of day. A
holdback mends the second. This trial held back two boats of 12 and three of 30, on seed 1 with 1,000 stories of each kind.
Each cell has the figure without and with.

| Boats | 12 | 30 |
|---|---|---|
| Sick, and missed | 238, 160 | 148, 74 |
| Of those, sick at a time of day | 84, 16 | 88, 8 |
| Good, and recalled | 4, 6 | 5, 3 |
| Good, and unfinished after 80 minutes | 34, 9 | 53, 5 |

So the verdict is much better with one. The default stays all the same. The manual of 0.2.0 says that a completed rollout
in such a fleet is on every boat, and pipelines rely on that. A holdback would leave a sixth of twelve boats on the old
model for a day. `--hold-back` gives it to those who want it, and a later release should consider making it the default.

## Tried, and not kept

| Trial | Result on seed 1 |
|---|---|
| Recall if half the fleet fell at one age on the release, though at different times, with no steady boat to compare | Among 6, 12 and 30 boats it missed 9, 8 and 2 fewer, and recalled 0, 4 and 4 more good releases. That was too little for a rule that needs no control. |
| In a toss, divide each shortfall by the spread of its group, against uneven storms | With a relay that picks reports in such a storm, 4 of 300 good releases were recalled among 30 boats, with it and without. |
| Delete the rule for falls within the soak on a sixth of the fleet, which [entry 306](306-falls-beside-steady-neighbours.md) overlaps | It missed 4 more of 3,000, and it alone covers failed loads and failed `health`. It stays. |

## Demands of 0.1.0 that are still not met

| Demand | Why |
|---|---|
| Among six boats, no more misses than 0.1.0 | It missed 232 and 218 on two seeds, and recalled 56 and 72 good releases for that. This verdict misses about 250, and recalls 10 to 15. Half its misses harm only some of the six, and two boats may be captured. |
| No alert when a tenth of the fleet reboots each minute, with no holdback | The demand was put back, and failed: shore alerts four minutes after the rollout. A release that crashes its boats every ten minutes gives the same reports. |
| Five low canaries beside four that restart are recalled in 60 s | It was put back, and failed. The old test handed shore a finished fall, and this one must first sample it. |
| A sick release that goes to every boat in a storm is noticed, even if the boats restarted in that storm | A boat's usual level is only in memory. Nothing was tried. |

The random stories still have one rollout each, so they measure nothing about a fleet with a past.
