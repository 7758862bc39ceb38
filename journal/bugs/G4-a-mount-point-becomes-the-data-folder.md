# G4: the doctor made a data folder of an empty mount point, and a hold was left behind

**Seen.** By an independent check of [A10's fix](A10-no-radio-or-config.md), on real daemons. The config named a card that was not yet mounted. `doctor` wrote a charter into the mount point, so the boat left its last data folder for an
empty one, and had no model until it had fetched one. `recover` did the same if the last config took half a second to read. And when the card did appear, the boat's hold stayed behind in the last folder.

**Cause.** The doctor reads the config as it is written, and to open an empty folder founds it ([A20](A20-empty-data-folder.md)). One short limit covered the look at `data` and the search for the last config.

**Fix.** The doctor reports such a `data` as a problem of the config, and opens nothing. The search has the usual two seconds of its own. The daemon notes its hold in the new folder before it ends.

**Tests.** The last three of `a_boat_needs_little_to_start`.

**Cost.** With no charter in `data` and a second place that hangs, a command waits two seconds where it waited half of one. A search that takes longer still founds the folder.
