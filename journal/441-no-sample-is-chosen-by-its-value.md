# No sample is chosen by its value, and both sides have the same minutes

The lots are fair only while nothing but the release tells a drawn boat from its controls. Two things did. The counts are in
[440](440-stories-that-draw-more.md).

## A squall just after a revert

**The problem.** A fleet went back from version 3 to 2, a squall came a minute later, and shore recalled 2 as well. After a revert,
a boat dropped each sample that was half a drop low and moved its load time forward, but kept the better ones. Those then looked like
samples from before a switch, which shore takes from a control and not from a drawn boat. So the drawn boats showed the squall, and their
neighbours did not: "17 of 17 drawn by lot went from 0.899 to 0.688, while their neighbours went from 0.900 to 0.907".

| Option | Verdict |
|---|---|
| Drop all samples since the revert whenever one is dropped | It is one line, and mends the case. But the sample that ends the recovery is still tested and then counted, so it is chosen by its value. It can be a whole baseline. |
| Ignore a fixed five minutes | It is plainly fair, but every fix that follows a rollback would wait that long for its baseline. Not built. |
| **Count nothing until the recovery is over, and let only earlier samples say when that is** | Chosen: `logbook/recovery.rs`. The end is a stopping time, so what follows it is unbiased. |

**Cost.** A recovering boat is no control. If `health` runs less often than a load takes to settle, one more sample is lost after a revert.

**Boats on 0.3.0** still choose. Their reports give them away, since they have run the version for longer than the time since its load.
Shore drops the slots before such a load, before any rule reads them. Either half mends the three stories of this kind among 900 boats.

**The other places where a value decides.** We read each use of a sample on the boat.

| Place | Why it stays |
|---|---|
| A baseline keeps the better of two versions' levels | It is marked as of another version, and shore takes the worse of it and the fleet's. |
| A baseline that is measured again after a revert keeps its old level if that was better | It depends on the lots of the version that was left, and not on those that are judged. |
| A value that is not finite is dropped | It counts as a failed run. |
| A boat speaks when its scores change | Shore asks the rest, and a missing report counts for the release. |

**What is left.** A boat that has just loaded keeps its baseline open for a minute, and a drawn boat closes it early by switching. A squall
in that minute gets into the controls' baselines alone. We saw that once, after the false recall above. Making reverted boats wait for a whole baseline
gave three fewer wrong verdicts and three more stuck rollouts in 3,620 releases, which is no gain, so we left it out.

## A slow check

No sample counts during `check`. A control in its check was compared by the samples from before it, and so missed a storm that the drawn
boat measured. It also had no chance to fail `health`, and nor had one that had just reverted: "26 of 105 drawn by lot each had a failed health check".

A boat is now left out of a comparison of metrics if it has a gap of 20 seconds in the span. The bound is in seconds, and not in slots, so that one late
sample in a short soak excludes nobody. A control with no faults is left out of the comparison of recent faults if the drawn boat had one during its gap. That does depend on a
value, but only in the release's favour. Our first rule left out a control for any gap. A boat that has just started has one for four minutes, so we narrowed it. We did that to mend a slow
recall of crashing boats, which proved to have another cause. The narrower rule is in the fresh counts, and was not counted alone.

**What is left.** Weather that changes during a boat's own `check` looks like a fall at its switch. If that happens to a twentieth of the fleet, the rule
for such falls recalls a good release (story 76 of seed 1, among 900 boats). Refusing to date those falls would blind the rule in every fleet with a slow `check`.
