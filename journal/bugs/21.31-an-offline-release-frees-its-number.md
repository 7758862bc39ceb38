# A release that was signed offline after a rotation's export can run again after its rollback

**Found by** an independent check of key rotation.

**How it showed.** Version 2 was signed away from shore and imported after a rotation's export. It was rolled back, and
the rotation was imported. `publish` then signed the same bytes as version 2 again, unasked.

**Cause.** Only `publish` added to the list of releases, and with `--records` it never reached shore's copy.

**Fix.** Shore notes each release in its own log, however it came. [The
decision](../325-shore-remembers-what-it-took.md) has the reasons.

**Test.** `a_release_that_was_signed_elsewhere_after_the_export_is_remembered`.
