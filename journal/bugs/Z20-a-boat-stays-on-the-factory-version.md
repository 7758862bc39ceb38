# Z20: a boat stayed on the factory version, though its disk could repair a newer one

**Seen.** By an independent check of [Z17](Z17-a-repair-whose-base-is-corrupt.md)'s first fix, on real daemons. The fallback and the factory version were both corrupt. 10 boats of 32 loaded the factory version, and were still on it a minute later.

**Cause.** A build that has failed is tried again when another version is built, or after three minutes. The factory version is also repaired as it is verified, and that did not count.

**Fix.** It does now. With Z17's second fix, the boat does not step back in the first place, unless the reading is slow.

**Test.** `a_repair_is_tried_again_once_the_revert_has_repaired_the_factory_version`.

**Cost.** One more build that may fail.

**An independent check** had the build end after that repair, and found [V6](V6-a-repair-that-a-revert-overtook.md).
