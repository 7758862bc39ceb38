# 28.5: a rotation at sea hides an old copy of shore

**Found by** an independent check of the operator's tools.

**Seen.** The rollout key was replaced on a boat while shore was down. Shore was put back from an image, passed its roll call, and took a
revoked token.

**Cause.** A new rollout key voids every checkpoint, so the boats truthfully answered that they held none.

**Fix.** A lone shore that gets a new rollout key before the boats have answered enters a restore. So does one that is handed the rotation
while it waits for them out of range. The rotation's own entry notes that, so a crash in between changes nothing. A checkpoint file that
cannot be read no longer excuses shore from the roll call either.

**What is left.** An old copy that is handed the rotation in its first eight seconds, or with a boat in range, before any boat has brought
it. The manual's steps import a new key just after a restart, and must not suspend the tokens each time.

**Tests.** `a_new_rollout_key_that_comes_before_the_boats_answers_proves_nothing`,
`even_if_the_power_fails_between_the_rotation_and_the_restore`.

**Cost.** A sound shore that was down during such a rotation also pauses its rollouts and suspends its tokens.
