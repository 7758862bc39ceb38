# `rollout wait` denies a complete rollout once its entries are archived

**Found by** an independent check of a fleet's recorded orders.

**How it showed.** After a complete rollout and 1,000 holds, `rollout 2 wait` exited with 1, and said that shore knew of no such rollout.

**Cause.** The ending was sought among the entries that status shows, and the snapshot that replaces older entries did not keep it.

**Fix.** The state keeps each recent release's ending. `wait`, the API's route and the dashboard's stages read it. A first draft recorded it with `touch`,
which also clears the mark that an amendment has come, so a reused number would have inherited the first release's facts. An ending that 0.2.0 has already archived stays unknown.

**Test.** `a_complete_rollout_stays_complete_once_its_entries_are_archived`.
