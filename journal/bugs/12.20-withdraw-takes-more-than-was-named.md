# A rotation voids what was confirmed after its export

**Found by** the project's own list of limits, and judged fixable by an independent audit.

**How it showed.** The runbook's steps for a stolen release key end with `import --withdraw`. If a colleague published
between the export and the import, that release was withdrawn with the thief's, and only a warning afterwards said so.

**Cause.** `--withdraw` turned off the whole check, although the operator had given it for the thief's version.

**Fix.** A rotation marks the versions that it withdraws on purpose. If it marks any that the station knows, `--withdraw`
covers only those, and `import` names the rest and refuses. `--withdraw-unnamed` goes ahead, as it must if the thief is
still publishing.

**Tried.** The audit suggested that `--withdraw` take a list of versions. That would break the steps in the manual of
0.2.0, and the rotation has the list already.

**What is left.** A boat that never heard the later release has just what it would have if there were none, so it cannot
refuse for its sake. We held that a stage which came after the export must stay void too, since the root could not keep it. Shore now
[signs it again](../430-shore-signs-voided-stages-again.md), which `nor_to_lose_a_later_stage` tests.

**Test.** `withdrawing_a_thiefs_release_is_no_consent_to_lose_a_later_one`.
