# 1.81: `guard` refuses a sound model for a stray file

**Found by** an independent check of the boat's fixes.

**Seen.** A detector left a cache beside its model and crashed. `guard` kept it off for 55 s, until the scrub removed the file.

**Cause.** Since 1.52 `guard` verifies the model though the daemon runs. A verification removes unsigned files and corrects modes, and calls the version damaged if it cannot. `guard` opens the folder only to read, so it never can.

**Fix.** For a version that the running daemon vouches for, `guard` reads every signed byte, and leaves to the daemon what that can put right. Otherwise it is as strict as before. To let `guard` remove files would have root change a folder whose lock it does not hold.

**Test.** `the_guard_passes_a_sound_model_beside_which_the_detector_left_a_file`.

**Cost.** This undoes a part of 1.52. As in 0.2.0, a detector that restarts by itself can see an unsigned file until the scrub comes round.
