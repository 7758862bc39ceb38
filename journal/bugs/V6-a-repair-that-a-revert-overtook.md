# V6: a boat still stayed on the factory version, if a repair was under way

**Seen.** By an independent check of [Z20's fix](Z20-a-boat-stays-on-the-factory-version.md). The fallback's repair had read a corrupt block of the factory version. The revert held that build up, mended the factory version and loaded it.
The build then failed, and was not tried again for three minutes.

**Cause.** Only builds that had already failed were given another try.

**Fix.** So is the one under way, if it fails. **Test.** `even_if_that_repair_had_read_the_corrupt_block_and_not_yet_ended`. **Cost.** One more build that may fail.

**An independent check** saw the test fail without the fix. It read the builder for a way to make builds repeat without end, and found none: each further try needs a version to become sound. It played no story of its own.

**A later check** played 400 stories on the node's bench. Older versions were corrupt at random, and their builds, verifications and answers were held up at random during a revert. The boat always had its last-known-good within 30 s of the last delay.
