# A damaged config that stays in force is reported as stopped

**Found by** an independent check of holds and inherited commands, on real daemons.

**How it showed.** A full disk held up the repair, and shore sent `no_model` although the config was in force and the detector ran.

**Cause.** The fix of [4.106](4.106-corruption-drops-a-kept-config.md) refuses the fallback, which the node takes for a track with nothing to run.

**Why that fix stays.** The old bug left the boat deaf. No mend has landed.

**Test.** `a_config_that_awaits_its_repair_is_not_said_to_be_stopped` is expected to fail.
