# Z35: a first load stepped back from a version that had been repaired

**Seen.** By an independent check, in run 7720 of the outside check. A boat far from shore found its model corrupt 1 s after a start, and had repaired it 2 s later. At 11 s it loaded the version before.

**Cause.** The fallback was chosen once, and kept through its [wait for agreement](V13-a-pressed-boat-does-not-ask-shore.md).

**Fix.** A first load that finds a newer last-known-good after a verification goes on with that one. A revert does not, since it has no time to begin again.

**Test.** `a_version_that_is_repaired_while_its_fallback_waits_is_loaded_in_its_place`.

**Cost.** One more verification.
