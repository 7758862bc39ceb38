# 4.51: a config whose command takes the boat down is never left

**Found by** an independent check of upgrades and keys.

**Seen.** The launcher set the config aside after six crashes, and the daemon went on running its `health`.

**Cause.** The fix of 1.41 restored every recorded command.

**Fix.** Only those that load and stop the detector are ever taken from the record.

That left an `activate` which takes the boat down. If the boat's own file had none, even the config's rollback did not end it, and no run lasted until the trial of a better config. The record now counts each run that begins its first load with inherited commands, and does not outlive it. After three in a row:

| The boat's config | What the boat does |
|---|---|
| Has an `activate` of its own | It runs the inherited `stop` once, and then uses its own commands. Those may control nothing, so without that `stop` they could confirm a revert that never happened. |
| Has none | It puts `activate` off for two minutes after each start, and twice as long after each further failure. Meanwhile it relays, reports, runs `stop` if need be, and can try another config. |

**What is left.** A detector that takes the boat down after `activate` has returned is started again each time, until its config is rolled back. `an_inherited_detector_that_takes_the_boat_down_once_it_has_loaded_gives_way_too` is expected to fail.

**An attempt that failed.** We kept the count after the load had ended, so that every short run counted. A real boat with sound inherited commands then had its power cut three times, 10 s after each load. Its first three starts loaded the model in 2 to 3 s, and the fourth had loaded none after 150 s. The boat cannot tell a bad battery from such a detector, and the battery is the likelier.

**Tests.** `a_config_that_is_set_aside_runs_no_health_and_no_command_once_it_is_rolled_back`, `an_inherited_activate_that_takes_the_boat_down_gives_way_to_the_boats_own` and `or_waits_until_the_boat_has_taken_a_better_config`.

**Cost.** A look back runs the older `health`. A first load with inherited commands waits up to 0.5 s for the count to be saved. Three power cuts in a row, each during that load, are taken for the command's fault.
