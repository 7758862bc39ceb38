# A hold that arrives during a swap is saved with the old version

**Found by** an independent check of holds and inherited commands, on real daemons.

**How it showed.** The boat confirmed the hold, lost `data/`, and was then held on the factory model.

**Cause.** Since [2.86](2.86-a-restart-moves-a-boat-that-is-held-on-its-fallback.md) a hold is saved with its version. It was saved
before the switch ended, and not again.

**Fix.** It is saved again as it comes into force, and confirmed only then.

**Test.** `a_hold_that_came_during_a_swap_is_saved_with_the_new_version`.
