# A24: a boat said that it held a delta which was not on its disk

**How it showed.** In the swarm's story 27020776, on a slow disk. The checker was right.

**Cause.** A newer release pushed the delta out while some of its chunks waited to be saved, so its removal was queued behind them. That release was rolled back, and the delta was wanted again.
The saves then ended and were counted, and the removal took them away. The boat found out only when it next read them.

**Fix.** A save does not count while a removal of its delta waits in the lane.

**Test.** `a_boat_holds_what_it_says`. Other fixes have changed that story's dice, so it was replayed on the old program with this fix alone, where it breaks no promise.

**Cost.** None.
