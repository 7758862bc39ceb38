# A20: a boat with an empty data folder never started

**Seen.** With its keys whole and shore in range, it exited at every start: "no readable charter".

**Cause.** The charter was only in `data/`.

**Fix.** The boat takes it from the second place, if its licence shows that charter to be its own fleet's. The factory model then counts as
corrupt, and is fetched from neighbours. A data folder that is missing altogether is still an error, since it may be a disk that is not yet mounted.

**Tests.** `with_an_empty_data_folder_it_catches_up`, `but_not_with_another_fleets_charter`.

**Cost.** None. Until a model has come by air, the boat has none to run.

**An independent check** emptied the data folder after a rotation of all three keys: the boat caught up. Emptied in the middle of a revert, with the boat alone, the rolled-back model was stopped 21 s after the start.
