# D1: a boat's address was taken, on links

**How it showed.** Two recorded frames, replayed from two ports, kept every release from a boat, and under a cap a rollback. A revoked boat did the same to
all its neighbours with the founding key, and its made-up names stretched every share of the air.

**Cause.** Each name had one address, and a replayer could meet the rules for moving it. The table dropped true names for made-up ones. Frames under the
founding key counted like any other, for addresses and for the crowd.

**Fix.** `daemon/addresses.rs` keeps every claim to a name, and ranks them: by key, then listed before not listed, then lately heard. Two equal claims take turns, and
with more the frames go to everyone. No name is dropped for another. The table of neighbours keeps only 8 names that have not been heard under the newest key.

**Tests.** `frames_replayed_from_other_ports_keep_no_release_from_a_listed_boat`, `a_revoked_boat_makes_up_no_crowd_and_keeps_none_that_it_made_up_before`,
and those in `addresses.rs`.

**Cost.** No format changed. A captured boat that uses all 65,536 names from six addresses takes about 20 MB. A discovered neighbour that changes its address loses half of its
frames for a minute, where it lost all for ten seconds. Where neighbours are discovered, three addresses that claim one name turn its frames into broadcasts, which
take more air than was reckoned for them.

**Not chosen.** Believing only rising sequence numbers: a captured boat could then make every true frame look old. A challenge to each address: a replayer can relay it.

**An independent check** replayed a boat's frames on real daemons, at 20% loss, across a restart of shore. From three addresses that held. It broke when the boat had lost both places after a
revocation: its old frames, under the newest key, took all its gossip, and under a cap it had heard no record after four minutes. A newer key no longer wins gossip, and the same story takes 5 s
(`so_does_one_that_has_lost_the_newest_key`). The price is that a revoked boat can take half of a neighbour's answers in gossip, in turns of 20 s. The broadcasts above [broke the cap](S2-replays-broke-the-cap.md).
Nobody else has checked either mend.
