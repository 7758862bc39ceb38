# E6: a boat with a full disk was sent the delta for ever

**Seen.** 12.6 copies in an hour on its link, where two are promised.

**Cause.** When the disk refused a chunk, the boat threw it away, rested for ten seconds and asked again.

**Fix.** It keeps that chunk's symbols, and tries only the write again, every ten seconds. Until that succeeds it asks for no more of that stream.
Other streams go on, so a chunk that can never be written holds up no other release.

**Test.** `a_boat_whose_disk_is_full_is_sent_the_delta_only_once`, on both radios. The link carries 1.55 copies.

**Cost.** One chunk's symbols in memory for each such stream, within the same bound as before, and a decoding every ten seconds.

**An independent check** found that it holds for a read-only disk, and through a rollback and a restart while the disk is full. It broke with many releases.
On a channel, a full disk that lacks seven or more deltas of 45 MB was sent symbols for ever: with nine, 1.1 GB in four hours. Six chunks that the disk has refused fill `MAX_SYMBOLS` in `chunks/reassembly.rs`, and
a whole chunk is never displaced. So the seventh never becomes whole, is never refused, and goes on being asked for. With six or fewer, and on links, the air falls quiet, and the boat catches up once there is room.

**The second fix.** A stream is asked for only while one of its chunks fits beside the refused ones. `nor_many` is the test. It costs nothing, since no such chunk could have become whole.
