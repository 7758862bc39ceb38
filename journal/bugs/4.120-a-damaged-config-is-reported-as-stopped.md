# A damaged config that stays in force is reported as stopped

**Found by** an independent check of holds and inherited commands, on real daemons.

**How it showed.** A full disk held up the repair, and shore sent `no_model` although the config was in force and the detector ran.

**Cause.** The fix of [4.106](4.106-corruption-drops-a-kept-config.md) refuses the fallback, which the node takes for a track with nothing to run.

**Fix.** A config is read whole as it loads. So once it has loaded in this run, damage to its file no longer makes it unfit, and
the node only repairs the file. The node asks for no fallback, and the boat goes on reporting the config that is in force.

**Test.** `a_config_that_awaits_its_repair_is_not_said_to_be_stopped`.

**What is left.** A boat that starts again before the repair runs the second place's copy, but cannot verify its own, and so still reports no version on
that track until the repair. The node confirms only a version that it has verified in the data folder, and to skip that would
open a way past promise 1. `nor_is_it_if_the_boat_restarts_before_the_repair` is expected to fail.
