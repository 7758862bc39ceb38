# A cut-off shore gives its audit log, boats, releases and tokens with no mark

**Found by** an independent check of clients' records.

**How it showed.** A cut-off shore listed a hold that had ended, and a rolled-back version as live. Only the plain
`status` said that it might be old.

**Cause.** Each of these answers took its part out of the status, and left the mark behind.

**Fix.** They all go through one type, `Marked`, which adds `may_be_old` to the JSON and a line to the text.

**Test.** `each_part_of_its_state_is_marked`.

**Cost.** `token list` waits for a read of etcd, for up to two seconds.
