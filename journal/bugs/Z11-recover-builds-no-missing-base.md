# Z11: `recover` steps back though the deltas on the disk would repair the model

**Seen.** In the outside check's run 5003. A boat had gone from version 1 to 3, and cleared 2 away. Version 3 was corrupted, and `recover` went back to 1. The daemon then built 2 and repaired 3 from the same disk.

**Cause.** Since [A14](A14-corruption-steps-back.md), `recover` repairs a base that is on the disk. It does not build one that is not.

**Fix.** It builds that base, and any that it needs in turn, as long as each delta on the way is whole.

**Test.** `recover_builds_a_base_that_was_cleared_away`.

**Cost.** Such a start takes as long as those builds, and the detector waits.

**An independent check** read it, and found no wrong choice. `recover` clears away none of the bases that it builds, so a long chain can fill the disk, and it then steps back as before. One that outlasts the unit's five minutes leaves the corrupt model to the guard and the daemon. Neither was tried.
