# A14: one corrupt block stepped a boat back

**Seen.** The boat loaded version 1, though the delta on its disk repaired version 2 within 10 ms. `recover` tried no repair.

**Cause.** A damaged version stopped being the last-known-good at once.

**Fix.** The boat waits for the builder to try what the disk has, and loads the same version again. It steps back only when no build can go on. `recover` builds too. A revert does not wait.

**Tests.** `one_that_the_disk_can_repair_is_never_left_for_an_older`, in `a_forbidden_model_is_replaced_or_stopped`.

**Cost.** A repair reads the model once before it is verified. If the two take over 20 s, or another build is ahead, the detector is stopped meanwhile.

**An independent check** corrupted the running model and both before it. The daemon repaired them and loaded only the newest. `recover` went back to the factory version, since it did not repair the base that a repair needed.
It now does (`recover_repairs_the_base_that_a_repair_needs`). That mend has not been checked by anyone else.

**Still open.** A revert does not wait for the repair of its fallback. With 3 rolled back and one corrupt block in 2, the boat loads 1 and then 2.
`a_revert_goes_no_further_back_than_a_fallback_that_the_disk_can_repair` is expected to fail.
