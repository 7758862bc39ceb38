# L8: a liar holds back a backlog of records (open in part)

**Seen.** The swarm's story 4004892 settles in one or two minutes, but in 35 to 82 with its `spoil` attacker. In a smaller story two boats have missed twelve releases, under a cap of 0.2 on a channel. In peace they have every record in 90 s.
Beside the liar they run the newest version after 5 to 13 minutes, and have the last record after one or two hours (six seeds). With no cap that is about a minute, and up to 30. On links it is three minutes at most.

**Cause.** The liar lists records that do not exist, and a boat's share of the air for wants goes on those. What gets through is mostly the one record that each reminder carries. That is drawn at random, the newer the likelier.
Rollbacks and amendments have ways of their own.

**Tried.** When a reminder brought a new record, the rest of its list was fetched as records are that are known to exist, one for each that arrived. The last record then took 10 to 74 minutes, but the newest version 5 to 19 (eight seeds).
That is one more mechanism, and no cure, so it was not kept.

**Fix.** Once a difference has lasted for three reminders, each also carries a frame of records in turn. They are sent unasked, so made-up records are not in their way.

**Test.** `a_liar_delays_a_backlog::and_beside_a_liar`. Under the cap, that story now settles in 6 to 19 minutes (60 seeds), where it took from 69 to over 170 (12 seeds). With no cap it takes 2 minutes at worst, for 30 (12 seeds).

**Cost.** Such reminders are longer, and so rarer in a crowd, since they keep to the same share. A difference that ends within half a minute, or two under a cap, costs what it did. No format changed.

**Still open.** A liar can also use up the reminders' pool, by repeating a true record, and make up a crowd. A boat then sends one in a quarter of an hour or more under that cap. The story takes 1.5 to 4 hours, where it had not settled
after 8 (eight seeds). `and_beside_one_that_also_makes_up_a_crowd_and_repeats_a_record` is expected to fail. To send more would cost a true crowd as much, as in [S1](S1-full-short-reminders.md).

**Tried for that.** A piece that was among the last four heard was not charged to the pool. The story then took 33 to 61 minutes, for 139 to 219 (four seeds), so the test still failed.
By reading, a liar that repeats five records in turn has it all back, and a true crowd's repeats of the newest rollback would go uncharged. It was dropped.
