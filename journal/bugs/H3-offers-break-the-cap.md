# H3: a liar's pleas drew offers that broke the cap

**Seen.** By an independent check, in virtual time. A captured boat among 100 pleaded five times a second, at 100 kbps under a cap of 0.2. The honest boats took 21% of the air on four dice of four, where they take 13%.

**Cause.** Each plea drew a lot for an offer, with doubling odds, and an offer with its proof is over 200 bytes. Nothing paced them but the pleader.

**Fix.** A boat's pleas draw a lot no more often than an honest boat pleads, which a cap stretches. A plea that cannot be met no longer makes the holder forget that.

**Test.** `nor_do_the_offers_that_its_pleas_draw_break_the_cap_of_a_slow_radio`.

**Cost.** None for an honest pleader.

**An independent check** took the fix out, and the test failed on both dice that were tried. It found no way round the fix by reading.
