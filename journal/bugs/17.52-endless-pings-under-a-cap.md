# 17.52: endless pings starve a holder's neighbours under a cap (partly fixed)

**Found by** the search for attacks ([D5](D5-one-liar-stops-a-release.md)).

**Seen.** A holder that heard a liar's pings refused all of 36,000 asks.

**Cause.** One timer both paused pulls and held back the holder's own probe. A cap stretched the pause, but not its price.

**Fix.** They are now two. Pulls pause for half of the time at most, under any cap, and a holder that may not probe answers by pull. With no cap the two timers are alike.

**Test.** `so_they_do_under_a_cap`. **Cost.** None was seen: 18 seeds of that attack took 14.7% of the air at most.

**Still open.** The pings can still keep a holder from starting a schedule, and 3 MB takes 290 to 730 s, much as before. We let holders probe half of the time, with their batches giving way in the radio's account. That took 413 s at worst, but one seed of 12 reached the cap, so it was dropped.
What is left is the general limit that one captured boat slows a delivery, for which `the_best_attacks_stay_mended_on_the_default_config` is expected to fail.
