# 28.8: an ended pause cancels a later cap

**Found by** the swarm, in seed 10077001904, and then on real daemons.

**Seen.** An old image of shore with a slow clock confirmed a cap out of range. When the boats came back, their ended pause had the higher
number, and replaced the cap with no word.

**Cause.** Shore gave its order again only if the other number was still ahead of its clock.

**Fix.** Shore gives again any order that it took before it had met a boat in this run, unless a second shore is running. Whenever an order
that the log lacks replaces shore's own, it raises `air_order_lost`.

**Tests.** `an_order_that_was_given_out_of_range_outlives_an_older_one_whatever_the_clock_says`,
`an_order_that_the_log_lacks_raises_an_alert_if_it_replaces_shores_own`.

**Cost.** One more kind of alert.
