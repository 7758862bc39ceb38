# 4.46: a boat never steps back from a version that crashes it

This bug is open. A fix was built and taken out again.

**Found by** the project's own list of limits.

**Seen.** With `--step-back`, a lone boat stayed on a version that took it down within a minute.

**Cause.** Only scores begin a test, and each crash loses the samples.

**What was tried.** Three crashes in a row, each within five minutes, sent the boat to its previous version. If that ran steadily for five minutes, the boat tried the new one again, and left it for good after a second such round. If either round contradicted that, the boat returned, and the next test needed twice as many crashes. Our first version forgot the test on the way back to the new version, and went round for ever. The second passed its tests, which had one track, one release and shore in range.

**Why it was taken out.** An independent check of the boat's fixes found three ways in which it cost a boat a sound version.

| What happened | Why |
|---|---|
| One track's crashes cost another track its version for good. | Each track had a test of its own. They ran in step, so both found that stepping back had helped. |
| Crashes in the `check` of version 3 made boats step back from version 2. | Every crash counted against the version that ran. |
| A lone boat never returned after three power cuts. | The return is a move forward, which needs a station heard since the start. |

A crash does not say what caused it. Another attempt needs one test for the whole boat, which changes one track at a time, knows what was being checked, and can return with no neighbour. The bug itself needs a bad version that no rollback reaches, while the fix harmed boats that ran good ones.

**Test.** `with_a_licence_it_steps_back_from_a_version_that_keeps_crashing_it` is an expected failure.

**Cost.** No release stored the test's state, so nothing needs migrating.
