# 4.100: a boat steps back to no model, or to an old config for good

**Found by** an independent check of boats and upgrades.

**Seen.** With `--step-back`, weather had a boat stop a track's first model for 150 s. Another left a good config because its detector was down, and stayed on the old one while shore was out of range.

**Cause.** Any older version that had loaded counted as a way back. But the blank model gives no score to compare, and the return to a program or config is a trial, which needs shore.

**Fix.** Neither is a way back.

**Tests.** `but_not_from_a_tracks_first_model` and `nor_to_test_the_old_config_since_the_return_would_need_shore`.

**Cost.** `--step-back` does nothing for a program or a config. Those have their trial and the look back.
