# A spoilt copy of the new rollout key is noticed only after the rotation

**Found by** an independent check of key rotation.

**How it showed.** Shore's copy of the new key was cut short. The restart and the `import` succeeded, and `rollback`
then failed.

**Cause.** [Fix 21.8](21.8-a-spoilt-retired-key-blocks-rollbacks.md) let shore start beside a key that it cannot read.

**Fix.** `import` refuses a rotation from the fleet's folder if shore lacks its rollout key and has a key file that it
could not read.

**What else was tried or considered.** Refusing whenever shore lacks the key would hold up an operator who wants a
stolen key retired first. That case raises its own alert.

**Test.** `a_spoilt_copy_of_the_new_rollout_key_is_noticed_before_the_rotation`.
