# R1: a rolled-back version that an old data folder never knew was not stopped

**Seen.** The data folder was put back to before version 2, while the detector went on running 2. The boat heard the rollback of 2, and its `activate` of 1 failed.
It never ran `stop`.

**Cause.** What the detector may have was known only from the data folder.

**Fix.** From a start until an `activate` or a `stop` has succeeded, the detector may have any version newer than the last-known-good. If one of those is rolled back, or a rotation may have withdrawn one, the usual deadline runs:
`stop` comes when the load fails, or after 20 to 26 s, and the load is tried again. It is no revert, so the boat falls past nothing. For a rollback that the data folder already had, the time runs
from the first load, so that a start still asks its neighbours first. A daemon that cannot start also stops the detector if the second place has records that the data folder lacks.

**Tests.** `even_one_that_an_old_data_folder_never_knew` and the three after it, in `a_forbidden_model_is_replaced_or_stopped`.

**Cost.** While a newer version stands rolled back, or it has loaded nothing that was signed since a rotation, a boat whose first load fails or takes over 20 s has its detector stopped until a load succeeds, though the model may have been sound.
Nothing aboard tells the two cases apart. A note in the second place could not either: no swap may wait for it, so a missing note proves nothing.

**An independent check** found that this stopped sound detectors at every restart after a rollback, and that a boat which was alone could be 46 s late. [G1](G1-a-restart-stops-a-sound-detector.md) narrows it,
and replaces what is said above of a rollback that the data folder already had, and the cost.
