# C19: a `publish` that met a full disk kept it full

**Seen.** A delta that did not fit was refused, and left no byte free. A restart did not help, and no later release fitted. An interrupted `publish` leaked in the same way.

**Cause.** Chunks are saved before their manifest, and only releases with a manifest were ever cleared away.

**Fix.** The node notes each release whose chunks it saves (`node/leftovers.rs`). If no manifest follows, they go at once after a failed save, and otherwise after 30 s. A later part of
that bundle is then refused, so that no command can confirm half a delta. After a crash the store removes such chunks when it opens, unless a version without a manifest shows that records were lost.

**Tests.** `a_failed_publish_leaves_nothing`. **Cost.** None.

**An independent check** ran three imports of one bundle. One failed on a full disk and had the chunks cleared, another began, and the slow first was then confirmed, though part of its delta was gone and no station had the release. The daemon now looks for the release before it confirms a published bundle (`and_another_that_has_lost_its_start_…`, seen to fail). Nobody else has checked that mend.

**A second independent check** imported bundles at a boat and at shore, twice, and after their rollback. None was refused wrongly.
