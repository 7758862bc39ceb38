# 10.42: a revocation took a token that 0.2.0 made after it

**Found by** an independent check of several shores.

**Seen.** In the middle of an upgrade, `ci` was revoked at a shore that was cut off. After that shore had rejoined, a
new `ci` was made at a shore on 0.2.0. The upgraded shores refused it.

**Cause.** [A late entry's copy](../280-a-late-entry-goes-last.md) had its place in a field that 0.2.0 ignores. That
shore's next serial number was lower, so its entry sorted before the revocation. A `resume` could sort before a late
pause in the same way.

**Fix.** A note's `serial` holds the entry's place. The number that the entry was first shown with has a field of its
own.

**Not chosen.** Sparing a token by its date. That would mend only tokens, and trust the wall clocks.

**Test.** `a_token_that_0_2_0_makes_after_a_late_revocation_is_valid`.

**Cost.** A shore on 0.2.0 shows a late entry under its place. After its upgrade it shows the first number, and may
repeat that entry's notification with the same `id`.
