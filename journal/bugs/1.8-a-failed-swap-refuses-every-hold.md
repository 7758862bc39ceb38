# 1.8: after one failed swap, a boat took no hold

**Seen.** By an independent check of the boat. One rename of `current` failed. Each later hold was refused with "version 2 is being activated", though nothing was loading.

**Cause.** A swap adds its version to what the detector may have, and only a load takes it out. The way back needs no load, and a hold was refused for as long as such a version was there.

**Fix.** A hold is refused only while a load is still to come. Once `current` is back and the detector's confirmation stands, none is. The version stays among those that a rollback must clear.

**Not taken.** The check proposed to load the old version again after each failed swap. On a disk that keeps failing, that restarts a sound detector at each try, and it would do so in mid-mission.

**Test.** `but_not_once_a_swap_has_failed_and_the_detector_has_kept_its_version`.

**Cost.** A detector that restarts by itself between a rename that was not synced and the way back has the newer, staged version until the next load.
