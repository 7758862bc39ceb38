# 28.5: a rotation at sea hides an old copy of shore

**Found by** an independent check of the operator's tools.

**Seen.** The rollout key was replaced on a boat while shore was down. Shore was put back from an image, passed its roll call, and took a
revoked token.

**Cause.** A new rollout key voids every checkpoint, so the boats truthfully answered that they held none.

**Fix.** A lone shore that gets a new rollout key before the boats have answered enters a restore. The rotation's own entry notes that, so a
crash in between changes nothing. A checkpoint file that cannot be read no longer excuses shore from the roll call either.

**The second fix.** The first spared a rotation that was handed in during shore's first eight seconds, or with a boat in range. The manual's steps
import a new key just after a restart, and must not suspend the tokens each time. So an old copy that was given the key that soon still passed.
But the answers are then only seconds away. Such a rotation now waits for them, for 20 seconds at most, and no longer once shore finds itself out of range.
With the answers, a sound shore goes on and an old one is found out. Without them, shore takes the rotation and enters a restore. It is never refused for
that, since it may answer a theft, and one that comes with a rollback does not wait.

**Tests.** `a_new_rollout_key_that_comes_before_the_boats_answers_proves_nothing`, `so_one_that_is_handed_in_just_after_a_start_waits_for_them`,
`even_if_the_power_fails_between_the_rotation_and_the_restore`.

**Cost.** A sound shore pauses its rollouts and suspends its tokens if it was down during such a rotation, or if too few boats have answered it since
its start. `import` can take 20 seconds longer.
