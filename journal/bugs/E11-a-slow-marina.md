# E11: a marina takes 27 minutes

**Seen.** 45 MB took 1,525 to 1,634 s to reach 150 boats in a marina, whose yardstick is 970 s.

**Cause.** The crowd's only relay can be sent a chunk only while the whole crowd is silent. And the crowd had to send each chunk three times, once to each side of its rim.
One boat on the rim reaches two of those sides, and does not jam the relay. But it had 70 neighbours and so was no delegate, and no boat named it, since only boats nearer to shore were named.
So a chunk took five or six rounds, where four will do.

**Fix.** A delegate that hears no more than one other delegate as far from shore as itself names such a neighbour, in place of its third parent (`sibling`, in `tdma/delegates.rs`).
The marina takes about 1,120 s. That is within 1.2 yardsticks, and still over 15 minutes, as the yardstick is ([E12](E12-the-15-minutes.md)).

**Tests.** `found/a-crowds-rim-is-fed-from-within`, which is the first case unchanged, and `a_boat_names_a_sibling_until_two_are_delegates`.

**Cost.** A few more delegates round a crowd. No format changed, and `kestrel-channel` takes 831 s, for 828.

**Not kept.** Weighing lag by half or twice as much took 1,645 and 1,546 s. With 80 delegates it took 1,112 s, which showed the cause, but then the talk grows with the crowd.

It also ended one form of [E1](E1-relay-left-out.md): `behind_a_bridge_whose_disk_is_full_too` holds on all 24 seeds, since that bridge names the sound relay.

**An independent check** played the case of 27 minutes, with its stage and its own seed. It held.
