# A boat that was staged already was said to be excluded

**Found by** an independent check of labels, on real daemons.

**How it showed.** A canary had not yet switched, and the rollout was given again with `--exclude` for it. Shore said
that it would wait for 100%, and it switched at 25%.

**Cause.** `Wishes::of` silently drops the exclusion of a staged boat, since stages add up. The command repeated what
had been asked for.

**Fix.** Shore refuses a `rollout`, or a `stage` below 100%, that excludes a boat of a stage below 100%. A pipeline can
still be repeated after its last stage. The same mistake had a second form: `stage` ignored the exclusions of a rollout
until a stage had been signed with them. It heeds them.

**Tests.** `a_canary_cannot_be_excluded` and
`an_exclusion_holds_before_any_stage_has_it_and_can_be_repeated_after_the_last`, in `parts`,
`a_stage_is_a_set_of_boats`.

**Cost.** None.
