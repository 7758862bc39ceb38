# W3: a new volume of the audit log undoes a pause that comes late

**Seen.** By an independent check, on real daemons. Only the second place had synced a pause, and it answered late at the next start. Meanwhile the audit log's volume filled.
When the pause came, the rollout was not paused.

**Cause.** A volume's heading repeats the rollout as shore knows it. Its serial has [jumped](C1-a-refused-order-takes-effect.md) past all that the second place holds, so it outranks the pause.

**Fix.** While the second place is unread, shore pauses a rollout before it writes a heading, and says why. The heading could not simply wait, since a dead place would let a volume grow for ever.

**Cost.** That pause may be needless, and lasts until someone resumes the rollout.

**Test.** `a_late_second_place_undoes_no_order::nor_does_a_new_volume_undo_a_pause_that_comes_late`.
