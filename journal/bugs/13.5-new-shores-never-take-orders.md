# 13.5: new shores on an empty etcd never took orders

**Found by** an independent check of several shores.

**Seen.** All shores and etcd were lost with no backup, and made again as the manual says. Even `shore` refused every order, and said to start `shore`.

**Cause.** A new shore may not declare an empty log complete, since another may have the history. Once a fleet had several shores, every station that `new-shore` made was such a shore.

**Fix.** `shore` begins the log again once it has compared records with a boat, and every shore has been connected for 30 s without filling it. It does so under a restore's entry, in a term of its own,
so any history that turns up later is joined as after a restore. The refusal says what is needed.

**Not chosen.** A flag for `new-shore`. Someone who followed the manual would not give it, and one who gave it while another shore had the history would fork the log.

**Test.** `new_shores_begin_the_log_again_once_all_are_there_and_a_boat_has_been_met`.

**Cost.** Like a lone replacement, the new shores know only the releases that this boat knew.
