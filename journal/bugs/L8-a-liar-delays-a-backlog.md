# L8: a liar holds back a backlog of records (open)

**Seen.** The swarm's story 4004892 settles in one or two minutes, but in 35 to 82 with its `spoil` attacker. In a smaller story two boats have missed twelve releases, under a cap of 0.2 on a channel. In peace they have every record in 90 s.
Beside the liar they run the newest version after 5 to 13 minutes, and have the last record after one or two hours (six seeds). With no cap that is about a minute, and up to 30. On links it is three minutes at most.

**Cause.** The liar lists records that do not exist, and a boat's share of the air for wants goes on those. What gets through is mostly the one record that each reminder carries. That is drawn at random, the newer the likelier.
Rollbacks and amendments have ways of their own.

**Tried.** When a reminder brought a new record, the rest of its list was fetched as records are that are known to exist, one for each that arrived. The last record then took 10 to 74 minutes, but the newest version 5 to 19 (eight seeds).
That is one more mechanism, and no cure, so it was not kept.

**Test.** `a_liar_delays_a_backlog::and_beside_a_liar` is expected to fail.
