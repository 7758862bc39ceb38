# Each shore gives a boat's trouble an id of its own

**Found by** an independent check of the clients.

**How it showed.** One of three shores was down for a few seconds while a boat stopped its detector. The receiver got
`no_model` under two ids.

**Cause.** The id was a hash of the text and of the second in which the shore had looked.

**Fix.** The id comes from the track, the kind and the boats, each with the newest rolled-back version and a count of
its spells since that rollback.

**Not taken, and what is left.** Without the count, a boat's second outage would have the id of its first, and a
receiver would drop it. A number from the boat's report does not serve, since a shore that has just started knows of the
trouble only from the log. Shores that put several boats into different groups, or of which one missed a whole spell,
still send different ids. Only entries in the shared log could settle that, and a shore must notify without a majority
too.

**Tests.** `shores_that_look_at_different_times_give_each_spell_one_id_of_its_own`, in `notify/triggers.rs`.

**Cost.** The route's file keeps one count for each boat and kind that has had trouble.
