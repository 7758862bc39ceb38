# 2.2: a lost data folder takes the config with it

**Found by** the project's own list of limits.

**Seen.** A boat with an empty `data/` returned to its own config, which might not reach the fleet.

**Cause.** The release, its records and the slots were only in `data/`.

**Fix.** The daemon copies each kept config to `second/configs/`, with its manifest and stages. `driftnet slot` verifies
that copy, with the second place's rollbacks, if the data folder has none. The next daemon puts it back in `data/`. To
remove `data/slots.json` from a folder that still has the release remains the way to start afresh.

**Tests.** `a_config_whose_data_folder_is_lost_unless_the_operator_removes_the_slots`.

**Cost.** A few kilobytes in the second place.

**The program too.** At first it was left out, as too large. It is now copied by the same code, to `second/kept/`, if four
times its size is free. The test is `a_program_whose_data_folder_is_lost`. Each copy is read once a minute.

**What is left.** It needs the new package, and a second place with that room.
