# 17.55: a replayed request delays a starving boat (open)

**Found by** an independent check of the floor.

**Cause.** A boat's starts have no order where shore's lists do not reach. So a holder believes a recording of an earlier start's pleas, which name no provider.

**Why it stays.** [H1](H1-replayed-pleas.md) has the attempt that failed, and the proof: the holder hears the same bytes from a liar that signs as two starts. Nothing new was tried.

**Test.** `nor_does_a_whole_recording_of_an_earlier_start` is expected to fail.
