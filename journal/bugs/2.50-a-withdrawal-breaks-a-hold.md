# 2.50: a withdrawal breaks a confirmed hold

**Found by** an independent check of upgrades and keys.

**Seen.** A held boat reverted from a withdrawn version, and then took a new release with that number.

**Cause.** The ledger lacks a withdrawn release, so the hold took it for one whose manifest was lost, and went on keeping its number.

**Fix.** The hold lets go of a version once the installed release of that number is forbidden.

**Tests.** `a_withdrawn_version_is_not_the_one_that_a_hold_keeps`.

**Cost.** None.
