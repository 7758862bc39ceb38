# 4.105: a boat that lost a label never returns to its repaired model

**Found by** an independent check of boats and upgrades.

**Seen.** The model was corrupted, and repaired from shore. The detector stayed off.

**Cause.** The return is a move forward, and each of those needed the track's label.

**Fix.** A version that has loaded here needs only its stage.

**Test.** `a_boat_that_has_lost_the_label_returns_to_its_repaired_model`.

**Cost.** None.
