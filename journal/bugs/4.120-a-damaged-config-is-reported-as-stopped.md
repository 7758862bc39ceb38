# A damaged config that stays in force is reported as stopped

**Found by** an independent check of holds and inherited commands, on real daemons.

**How it showed.** A full disk held up the repair, and shore sent `no_model` although the config was in force and the detector ran.

**Cause.** The fix of [4.106](4.106-corruption-drops-a-kept-config.md) refuses the fallback, which the node takes for a track with nothing to run.

**Fix.** A config is read whole as it loads. So once it has loaded in this run, damage to its file no longer makes it unfit, and
the node only repairs the file. The node asks for no fallback, and the boat goes on reporting the config that is in force.

**Test.** `a_config_that_awaits_its_repair_is_not_said_to_be_stopped`.

**A restart before the repair.** The boat then ran the second place's copy, but could not verify its own, and so reported no version. The daemon now
mends its own from that copy as it starts, and the node verifies it as usual. The test is `nor_is_it_if_the_boat_restarts_before_the_repair`. On a data folder that takes no writes, the boat still reports none.
