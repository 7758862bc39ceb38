# An old entry of catching up ends a refilled log's doubt

**Found by** an independent check of restored and replaced shores, on real daemons.

**How it showed.** A lone shore had once been restored, and then grew to three. One of the new shores was off for a release, and
etcd was lost. That shore started first, called itself current, and published a second version 3.

**Cause.** [The fix of 12.30](../340-the-shores-word.md) caused it. It let an entry of catching up cancel the signs that a log had
been shared before, so that a restored shore can grow again. That also cancelled the sign that another shore than the first had filled it.

**Fix.** That sign is kept apart, and nothing cancels it.

**Test.** `a_restore_from_before_the_fleet_grew_ends_no_later_doubt`.
