# A restart or a new leader forgets a recall

**Found by** an independent check of several shores, one of the connectors, and a review of the design.

**How it showed.** Shore found a version sick while its signer was failing. After a restart, or once another shore led,
the version was still live. If the canaries' scores had recovered by then, as for a model that fails only at night, shore
signed 100% within seconds.

**Cause.** The decision was kept in `Judging::recalling`, in memory. The sick verdict was in the log, but nothing read
it there.

**Fix.** `rollout/recalls.rs` asks at every look which live releases the log calls sick, and signs their rollbacks. A sick
verdict is the last word on its release: no later verdict replaces it in the state, and the bound of eight verdicts does
not push it out. A verdict names its release's epoch, so it cannot condemn another release that takes the number after
a rotation.

The same reading found three more mistakes, which went with it. `stage`, `promote` and `retry` were signed for a version
that awaited its recall. One recall that awaited the signer kept a second from being asked for, on any track. And a shore
that was not in charge marked its verdicts as logged, though it had written nothing.

**Not taken.** A new flag in the snapshot would be missing from the snapshots that are already stored, and a new kind of
entry would pause the rollout at a shore that is not yet upgraded. The last verdict is in both already.

**Tests.** `a_restart_owes_the_same_recall_though_no_boat_is_heard` and
`a_sick_version_stays_sick_after_a_restart_and_no_order_widens_it`, in `parts`.

**Cost.** If an earlier release of Driftnet forgot a recall, and the verdict is not yet archived, shore signs that recall
as soon as it is upgraded.
