# A gate let crashes of pinned boats recall a good release

**Found by** an independent check of the verdict on real daemons.

**How it showed.** Three pinned canaries lost power together four times. With `--gate` the release was recalled, and
without it was not.

**Cause.** The crashes were doubted only if shore could draw more boats. A gate or a pause looked to the verdict like a
rollout with no further stage.

**Fix.** The case says whether a stage waits for the operator. Shore then holds and alerts, and the next stage is the
fresh lot. Crashes of pinned boats wait in the same way after `stage`. See [entry
307](../307-a-fresh-lot-confirms-a-fault.md).

**Tests.** `under_a_gate_or_a_pause_they_hold_the_stage_and_alert`, in `parts`, which fails without the fix, and
`a_gate_holds_up_no_recall_of_a_release_that_crashes_its_boats_as_they_load_it`.

**Cost.** Under a gate, a release that crashed its canaries ran on them until the operator acted. That is
[bug 7.15](7.15-a-gate-saves-a-release-that-crashes.md).
