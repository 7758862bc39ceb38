# 2.80: a sister's data folder drops the kept config

**Found by** an independent check of the boat's fixes.

**Seen.** A boat was given a copy of another's `data/`. It left the config that it had kept, and overwrote the sound `slots.json` in its second place.

**Cause.** It takes the fixes of 2.42 and 2.51 together. Another boat's memo reads as absent, and an absent memo beside `slots.saved` was the operator's reset.

**Fix.** A reset needs the disk's own word that there is no such file. In any other case the second place answers.

**Test.** `a_sisters_data_folder_is_no_reset`.

**Cost.** It needs the new package, as the bug does. The mark names no boat, so a folder copied between a sister's reset and her next start still resets.
