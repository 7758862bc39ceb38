# One withdrawn delta makes `import` refuse an island's whole export, with its rollback

**Found by** an independent check of the record of clients' requests.

**How it showed.** An island had missed a withdrawal. Its export, with a crew's rollback in it, was refused with "it
holds a withdrawn release".

**Cause.** An export's outdated records were passed over, but an outdated delta was an error.

**Fix.** The delta is read, checked and passed over too.

**Test.** `an_islands_rollback_comes_home_beside_a_delta_that_was_withdrawn`.
