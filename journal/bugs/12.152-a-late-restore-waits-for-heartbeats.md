# 12.152: a restore that shore enters late waits ten minutes for reports

**Found by** the full suite, in which `shore_signs_no_stage_before_it_knows_whether_it_was_paused` failed in two runs of five. [The bookmark](../371-a-bookmark-outside-both-places.md) caused it, and it was never released.

**Seen.** Shore's last order was only on a second disk that hung. After 30 s it counted as restored, and it signed nothing for the two minutes that the test waited after `resume`.

**Cause.** Only reports that came after the restore's entry counted. The boat had reported at the start, and had no reason to speak again before its heartbeat.

**Fix.** A lone shore lost its past before it started, so every report since the start counts.

**Test.** `nor_if_its_bookmark_names_the_pause`, which waits for the bookmark that the older test only sometimes had.
