# N2: `publish` did not say that only shore had the release

**Seen.** `publish` exited 0 with no boat in range. Shore then lost `data/`, and the release's bytes were gone for good.

**Cause.** A delta is too large for the second place, and takes minutes to spread. The command said nothing of that.

**Fix.** `publish`, and the `import` of a published bundle that is new to the station, say on stderr that no other station has it yet, and to keep the copy.
The operator has the bytes, so nothing need be lost.

**Test.** `a_command_says_that_only_its_station_has_the_release`. **Cost.** None.

**Still open.** A warning saves no bytes. `a_release_that_no_boat_heard_outlives_shores_data_folder` is expected to fail. Keeping a delta in shore's second place until a boat holds it was not tried.
