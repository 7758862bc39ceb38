# 4.46: a boat never steps back from a version that crashes it

**Found by** the project's own list of limits.

**Seen.** With `--step-back`, a lone boat stayed on a version that took it down within a minute.

**Cause.** Only scores began a test, and each crash lost the samples.

**Fix.** Three crashes in a row, each within five minutes, send the boat to its previous version. If that runs steadily for five minutes, the boat tries the new one again, and leaves it for good after a second such round. If either round contradicts that, the boat returns, and the next test needs twice as many crashes. Our first version forgot the test on the way back to the new version, and went round for ever.

**Tests.** `with_a_licence_it_steps_back_from_a_version_that_keeps_crashing_it`, and the one after it.

**Cost.** Three power cuts in a row cost a boat with the licence five minutes on its previous version.
