# A stream of orders starves a far shore's pause

**Found by** an independent check of several shores.

**How it showed.** A script gave 14 holds a second at one shore. A pause at a shore 150 ms from etcd was refused after
12 s, for lack of a majority.

**Cause.** Each write compares the whole log's head, so the far shore lost every race.

**Fix.** Once the log has grown for 4 s without a break, every shore leaves a lull of one second, in which it begins no
order but a pause. An order that has already lost a race goes on trying, and so wins in the lull.

**Not taken.** The loser could ask for a turn in its hello. That would cost nothing while nobody loses, but it changes a
message that shores of two releases must share, and fails when only the link between the shores is down.

**Tests.** `a_stream_of_orders_leaves_the_log_alone_now_and_then_for_a_far_shore`, in `parts`.

**Cost.** An unbroken stream of orders at several shores loses one or two seconds after every four.
