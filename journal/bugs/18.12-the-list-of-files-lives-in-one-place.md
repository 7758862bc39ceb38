# Rolled-back weights came back at another shore, or after the data folder was lost

**Found by.** A second independent check of the clients.

**How it showed.** A pipeline with a fresh folder published the weights of a rolled-back version with no warning, once the first of three shores was
down, or a lone shore had lost `data/`.

**Cause.** The list of files lay only in the data folder of the shore that answered.

**Fix.** A release's lines enter the log in its `Published` entry, so they are wherever the release is. See [journal 292](../292-files-in-the-log.md).

**Test.** `rolled_back_weights_are_known_after_shore_has_lost_its_list_of_files`, in `daemons`.

**Cost.** Up to 2 kB in an entry, and 17 kB for each track in a snapshot.
