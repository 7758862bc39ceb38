# The forecast ignores a cap or a rate that was set since the last delivery

**Found by** an independent check of clients and connectors.

**How it showed.** After one delivery with no cap, every station got `share = 0.2`. `publish` forecast 0 to 1 seconds, and
the delivery took 96. `fit --budget 15min` uses the same figure.

**Cause.** The forecast went by past deliveries whenever there were any, and the log did not say on what radio they were
made.

**Fix.** Each delivery's entry names the radio's kind, rate and cap. Only those with today's settings count, both before
publishing and in `status`. With none, the forecast goes by the airtime.

**Test.** The end of `waiting_tells_done_from_timed_out_and_recalled_and_the_recall_outlasts_a_restart`.

**Cost.** The entry has a new field, which 0.2.0 ignores. Deliveries that 0.2.0 logged lack it, so the first forecast after
an upgrade goes by the airtime.
