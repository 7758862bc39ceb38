# C13: shore rolled out a release that every station had cleared away

**Seen.** After 13 later releases, no file of version 2 was left anywhere. `rollout 2` exited 0 and never ended. Importing its bundle again exited 0, and was thrown away.
A version that was staged while the boats were away was lost in the same way.

**Cause.** Stations keep 12 deltas and shore 8 models, whatever is staged. Staging asked only whether the manifest was among the newest 64.

**Fix.** Shore also keeps the version on trial, and the newest that is staged for all. It refuses to stage a version whose delta is no longer kept, unless it can build
it or a boat runs it. `import` refuses a release that would be cleared away at once. Both say to publish the model again.

**Tests.** `nothing_waits_for_what_is_gone`: `a_release_that_was_cleared_away_…` and `shore_keeps_what_is_staged_…`.

**Cost.** Up to two more models at shore.

**An independent check** found two faults. With the boats away and 14 releases out, `stage 5` exited 0 and never ended: its delta was kept, and the model that the chain begins from was not. And the documents now promised less: "a recent one" had meant any of 64 releases, and had come to mean twelve. So the system was mended. Shore keeps the deltas of the newest 64, offers only twelve of them, and keeps the model that the oldest applies to. A `disk.deltas` that is set still limits it. `shore_alone_can_serve_any_release_that_boats_would_know` stages the 64th newest after a restart, and was seen to fail. It costs shore 52 more deltas and one more model (2.9 GB at Kestrel's sizes, in each backup too), one more build for each release past the 64th, and a build for each step of the chain when an old version is staged. Nobody else has checked that mend.

**A second independent check** staged old versions after restarts, rollbacks and an upgrade from the old program, and saw boats keep only twelve deltas. That held. A corrupt old delta is not repaired: see [V3](V3-a-shelved-delta-is-not-repaired.md).
