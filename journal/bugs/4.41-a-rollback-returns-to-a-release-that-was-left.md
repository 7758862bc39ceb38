# 4.41: a rollback returns a boat to a release that it had left

**Found by** an independent check of upgrades at sea.

**Seen.** A look back took a boat off config 2, which made it deaf, and it took 3. When 3 was rolled back, it kept 2 with
no contact, and was deaf until its next look back.

**Cause.** The fix of 4.3 returned to any release that had once loaded. The launcher's slots do not say whether a release
was dropped for room or for a fault, and neither do the marks.

**Fix.** As it asks for a trial, the daemon notes in the memo `trials` which kept slot the new one will displace. Only such
a slot is returned to without shore. We considered listing the slots that were left, but a lost list, or an older daemon
that does not write it, would then strand the boat.

**Tests.** `but_no_rollback_returns_it_to_a_release_that_it_has_left`, `a_slot_that_was_left_is_never_among_the_displaced`.

**Cost.** One small write for each trial, and half a second more at a start if a disk hangs. A return to a slot that the
daemon of 0.2.0 displaced needs shore, as it did in that release.
