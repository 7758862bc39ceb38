# W3: a new volume of the audit log undoes a pause that comes late

**Seen.** By an independent check, on real daemons. Only the second place had synced a pause, and it answered late at the next start. Meanwhile the audit log's volume filled.
When the pause came, the rollout was not paused.

**Cause.** A volume's heading repeats the rollout as shore knows it. Its serial has [jumped](C1-a-refused-order-takes-effect.md) past all that the second place holds, so it outranks the pause.

**Fix.** At first shore paused the rollout before such a heading, which was safe but not true. Since [Y1's fix](Y1-a-new-volume-undoes-a-late-rollout.md) a heading outranks nothing.

**Test.** `a_late_second_place_undoes_no_order::nor_does_a_new_volume_undo_a_pause_that_comes_late`.
