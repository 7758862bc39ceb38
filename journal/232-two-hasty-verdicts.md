# Two hasty verdicts with short soaks

## A stage was widened while its canaries scored zero

The ONNX example failed twice on an overloaded machine: its damaged model reached five boats, and not only the two pinned canaries. `health` was too slow there to give every sample, so the canaries' falls were never proven, and the stage was inconclusive.
[The shorter wait](229-canaries-that-die-unseen.md#the-demos-good-rollout-stalls) for an inconclusive stage then drew three more boats after one further soak of ten seconds. That wait was meant for an unlucky baseline, and we had not asked what else is inconclusive.

It now applies only if most staged boats are less than a whole drop low. Otherwise shore waits its usual three minutes.

After the first failure we could not repeat it in the verdict's own tests, and wrongly blamed a missing baseline. Those attempts drew their canaries by lot, and the example pins them. With pins, a gap in every second sample shows it at once.
We also tried counting every low boat as falling. That changed none of 21 patterns of gaps among drawn boats, so it was dropped.

## A good program was recalled by boats that had not run it

An independent check rolled out Driftnet's own program with a soak of eight seconds. Five seconds after shore drew four more boats, it recalled the release because all four had stopped measuring. None of them had switched yet.
The likely cause is that a boat gives no sample on that track while it prepares a change. The lots saw that the gap followed the draw, which was true, and is no harm.

A drawn boat now counts as unmeasured only once it runs the release, as was already so for its scores. The cost is that a `check` which starves `health` accuses no release. Neither change was measured on the random stories.
