# A14: one corrupt block stepped a boat back

**Seen.** The boat loaded version 1, though the delta on its disk repaired version 2 within 10 ms. `recover` tried no repair.

**Cause.** A damaged version stopped being the last-known-good at once.

**Fix.** The boat waits for the builder to try what the disk has, and loads the same version again. It steps back only when no build can go on. `recover` builds too.

**Tests.** `one_that_the_disk_can_repair_is_never_left_for_an_older`, in `a_forbidden_model_is_replaced_or_stopped`.

**Cost.** A repair reads the model once before it is verified. If the two take over 20 s, or another build is ahead, the detector is stopped meanwhile.

**An independent check** corrupted the running model and both before it. The daemon repaired them and loaded only the newest. `recover` went back to the factory version, since it did not repair the base that a repair needed.
It now does (`recover_repairs_the_base_that_a_repair_needs`). That mend has not been checked by anyone else.

**The rest.** A revert did not wait for the repair of its fallback. With 3 rolled back and one corrupt block in 2, the boat loaded 1 and then 2. It now waits if the deltas for the repair are on the disk.
If they are not, or the log is not answering, it waits only as long as an older fallback can spare, 15 s at most. It does not wait once `stop` has failed. The recorder's allowance for that step back is gone.
The tests are `a_revert_goes_no_further_back_than_a_fallback_that_the_disk_can_repair` and the one after it.

Such a revert reads the fallback up to three times, where it read two models before. On a disk that takes over seven seconds for each reading, or behind another build, the detector is stopped at 20 s and has the
repaired model late. To repair during the verification would be quicker, but a write that hung there would keep every other fallback from being verified.

**An independent check** of that hung the repair, and the boat was left with no model: see [G2](G2-a-repair-that-hangs.md). The first test fails without the wait.
A slow repair also made a revert late, so it now waits 15 s at most in every case: see [G5](G5-a-repair-makes-a-revert-late.md).
