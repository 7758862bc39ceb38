# 2.7: a mute boat waits minutes for an old rollback

**Found by** [the check of replaced tests](../107-are-the-tests-as-strict.md).

**Seen.** With 40 rollbacks, a boat that could not transmit needed up to 120 hellos, or 800 in a schedule. 0.1.0 needed
one.

**Cause.** We had removed the signed summary, to have one way of sending rollbacks.

**Fix.** [Summaries are back](../266-summaries-of-rollbacks-return.md), for every track.

**Tests.** `any_one_hello_proves_the_oldest_from_a_lone_station_a_pair_or_a_crowd`, the two after it, and
`shore_signs_a_summary_and_boats_pass_it_on`.

**Cost.** From the second rollback on, 75 to 400 bytes in each hello, and one more signature at shore for each rollback.

**Several tracks.** At first they took turns, so one hello was not enough. A hello now has every summary that fits in 420
bytes, which is about five. The test is `or_from_one_whose_other_tracks_have_rollbacks_too`.

**What is left.** Each of these lacks a signature that the boat could verify, or a sender. A mute boat that missed a rotation must still overhear that first. A rollback that
no shore has heard is in no summary, and a station on 0.2.0 passes none on.
