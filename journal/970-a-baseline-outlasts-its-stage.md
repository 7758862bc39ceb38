# 970: a baseline outlasts its stage

**The problem.** A rotation voids any stage that its export lacked, and shore signs that again. In between, a boat has no stage, and it dropped the
stage's baselines. A boat that has switched must not measure a new baseline on the release itself, so it had none for good, and the
version could not be recalled ([bug 40.10](bugs/40.10-a-paused-version-is-not-recalled-after-a-rotation.md)).

**Why the first attempt misled.** Its test had real logbooks, but they read shore's own ledger once a second, and shore repeats a stage within
that second. The new test runs whole boats, each with its own ledger and disk.

| Option | Why not, or why |
|---|---|
| Shore judges by the voided stage, and signs nothing | Boats report no baseline for a stage that they do not follow, and do not report a fall as an alarm. |
| A boat goes on following a voided stage, for its measurements only | It would have to save a void record, and a thief's stage would choose the boat's metrics after the rotation that was to end his power. |
| Shore sends the repeats with the rotation | A rotation can be imported on a boat, and shore may lack the new key for days. |
| **A boat keeps each baseline whose stage its ledger no longer has** | Chosen. Only a rotation takes a followed stage out of a ledger, so this needs no memory of what was voided, and a crash between the two saves does no harm. |

The kept baselines are in the same list as the others, so switches and reverts update them, and the file's format is unchanged. Reports leave
them out. There are six at most, and each goes when the boat leaves the version that came after it. Before a fleet's first rotation none of this runs.

**Crashes.** A control's baseline counts every crash, and a staged boat's counts none until it tries the release. Without the stage a boat cannot tell
which it is, so a kept baseline counts crashes only once the boat has moved on from the version that it was measured on.

**A new stage in place of the voided one** has another time, and so no baseline. The boat lends it the kept one, with the mark that already
says "taken on another version, in other weather". Shore then counts the boat as fallen only if it is also below the other boats' new baselines. The test has a storm
that begins in the gap, and that recalls nothing.

**Which paused stages shore repeats.** [Entry 430](430-shore-signs-voided-stages-again.md) repeated none, since a pause can keep a committed stage off the air. A boat that
runs the version by that stage proves that it was on the air. The first attempt repeated a stage only for a boat that no standing stage included. If a boat of the
second stage had reported first, the first stage would never have returned, and its boats' baselines bear its time. So every earlier stage returns too.
