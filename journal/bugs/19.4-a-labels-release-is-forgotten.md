# 19.4: a label's release is forgotten while it is current

**Found by** an independent check of the mesh, on real daemons.

**How it showed.** A labelled boat that was away for 64 releases for other boats stayed on version 1, with no alert.

**Cause.** The window kept an old release only if its stage had no labels. Shore likewise neither kept that model nor noticed its
loss. The window's eight places also counted rolled-back releases.

**Fix.** Stations keep every release that is some boat's newest. See [316](../316-releases-in-service.md).

**Test.** The first three in `a_long_history_strands_no_boat`.

**Cost.** One new kind of message, and a model's room at shore for each label's release.
