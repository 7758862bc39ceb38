# 29.1: later versions erase a version's gate

**Seen.** By an independent check at the limits. After sixteen trials of later versions, or one rollout that named 700 of
900 boats, a version had lost its `--gate`, and went to every boat with no `promote`.

**Cause.** The settings of 16 versions and 2,000 boats were kept, and the oldest version's were dropped whole. A dropped
version falls back on its signed stage, and no stage records a gate, a plan or a holdback.

**Fix.** A version keeps its settings until boats have forgotten it, when shore can no longer stage it. Before that, only
what a stage records makes room. [801](../801-what-a-bound-may-drop.md) has the rule.

**Test.** The four unit tests of `log/state/settings.rs`.

**Cost.** A snapshot can have the settings of 64 unfinished versions on each track, at some 500 bytes each. A rollout is
refused if the boats that it and other unstaged rollouts name exceed 2,000.
