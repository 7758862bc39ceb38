# 40.46: boats that run a sick version count as its controls

**Open. Found by** an independent check of the fix of [40.10](40.10-a-paused-version-is-not-recalled-after-a-rotation.md), on real daemons. It is older than that fix.

**Seen.** Five of ten boats ran version 2 by a stage that a rotation voided, and shore was replaced. The operator began the rollout again, and it drew other boats.
All five then fell from 0.9 to 0.2. While the rollout was paused there was no recall and no alert in 300 s. `status` did name the five as unhealthy.

**Cause,** as far as it is traced. The verdict divides boats by the stages that stand. Two of the five were in none, and so counted among the others, and their
fall spoke for the weather. The staged boats that the pause stopped added nothing.

Since the fix of [40.42](40.42-a-pause-that-stops-no-boat-in-reach.md), a new shore usually learns the pause before the rollout begins. It then signs no stage
until the resume, and judges nobody. The test shows that form. With the stage in the rotation's export, the same fleet recalls the version.

**Why it stays.** Leaving such boats out of the controls is not enough, since the new stage may include none of those that run the version. To count them as staged,
the verdict must take boats that no lot has drawn, and its bounds on false recalls and on liars rest on the lots. That needs a study of its own.

**Meanwhile,** `status` names the unhealthy boats, and the operator can roll the version back.

**Test.** `a_paused_version_that_falls_sick_is_recalled_although_shore_has_lost_its_voided_stage` is expected to fail.
