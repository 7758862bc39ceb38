# E6: a boat with a full disk was sent the delta for ever

**Seen.** 12.6 copies in an hour on its link, where two are promised.

**Cause.** When the disk refused a chunk, the boat threw it away, rested for ten seconds and asked again.

**Fix.** It keeps that chunk's symbols, and tries only the write again, every ten seconds. Until that succeeds it asks for no more of that stream.
Other streams go on, so a chunk that can never be written holds up no other release.

**Test.** `a_boat_whose_disk_is_full_is_sent_the_delta_only_once`, on both radios. The link carries 1.55 copies.

**Cost.** One chunk's symbols in memory for each such stream, within the same bound as before, and a decoding every ten seconds.
