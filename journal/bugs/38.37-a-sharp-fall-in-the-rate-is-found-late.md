# 38.37: a sharp fall in the radio's rate is found late (open)

**Found by** an independent check of deliveries beside other traffic, on real daemons.

**Seen.** The radios fell to a quarter of their rate in mid-delivery. For 20 to 80 s the sender filled 96% of the air, and a boat that could not hear it lost all of its control messages,
in 3 runs of 3. Release 0.4.0 never finds the fall.

**Likely cause.** That boat's retries spoil the symbols, so the listener cannot time them. A sender whose figure is settled takes silence for assent.

**Not tried.** Such a sender could ask now and then, and shorten its spells while nobody answers.

**Test.** `a_fall_to_a_quarter_in_mid_delivery_spares_control` is expected to fail. On three seeds control lost 9 to 13 points, and the report put Driftnet's own talk at over 70%, which is not traced.
