# 1.7: a `health` that had gone with its detector brought no reload

**Seen.** By an independent check of the boat. The program lay in the detector's runtime folder, so it exited with 127 once the detector died. Nothing was loaded in 420 s, and `status` said that the version ran.

**Cause.** A command that could not be run says nothing against the version, and was therefore left out of the detector's silence too.

**Fix.** It counts as no score for the silence, and still as no sample for the verdict. The check's script then reloaded after 193 s.

**Test.** `a_health_command_that_went_with_its_detector_brings_a_reload`.

**Cost.** A boat with a slip in `health` says that no version is confirmed, and reloads a sound detector after three minutes, and ever more seldom down to once an hour.
