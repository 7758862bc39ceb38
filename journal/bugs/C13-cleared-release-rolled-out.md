# C13: shore rolled out a release that every station had cleared away

**Seen.** After 13 later releases, no file of version 2 was left anywhere. `rollout 2` exited 0 and never ended. Importing its bundle again exited 0, and was thrown away.
A version that was staged while the boats were away was lost in the same way.

**Cause.** Stations keep 12 deltas and shore 8 models, whatever is staged. Staging asked only whether the manifest was among the newest 64.

**Fix.** Shore also keeps the version on trial, and the newest that is staged for all. It refuses to stage a version whose delta is no longer kept, unless it can build
it or a boat runs it. `import` refuses a release that would be cleared away at once. Both say to publish the model again.

Keeping every recent delta at shore was considered. It needs 2.3 GB more, and a model to apply the oldest to, for releases that nobody chose in a dozen turns.

**Tests.** `nothing_waits_for_what_is_gone`: `a_release_that_was_cleared_away_…` and `shore_keeps_what_is_staged_…`.

**Cost.** Up to two more models at shore.
