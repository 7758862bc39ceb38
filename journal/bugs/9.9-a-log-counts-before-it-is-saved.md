# A boat counts as having sent a log that shore has not saved

**Found by** the outside check, in a random run with power cuts.

**How it showed.** After a power cut at shore, `logs` exited with 8. The boat counted as answered, so it was not asked
again, but its log was gone.

**Cause.** Shore wrote the entry when the log arrived, while another thread was still to save the file. A save that
failed was only logged.

**Fix.** The driver tells shore how each save has ended. The boat counts as answered only once the file is synced, and
is asked again if the save failed. The folder of the logs is synced into its parent too.

**Tests.** `a_boat_has_not_answered_until_its_log_is_saved`, in `parts`.

**Cost.** While its disk is full, shore keeps asking, within the 3% of the air that logs may take.
