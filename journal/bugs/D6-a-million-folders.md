# D6: a signed delta of 2 MB took 630 MB

**How it showed.** A thief of the release key signed a model of 2,000 files, each 510 folders deep. Shore built it unasked, took 630 MB, and did so again at every start.

**Cause.** An index bounded the number of files and the length of a path, but not the folders, whose paths a build lists in full.

**Fix.** An index with over 16,384 folders, or a file over 64 deep, is not well formed. `publish` refuses such a model, and a station cannot build it.

**Test.** `a_signed_index_names_few_folders`.

**Cost.** A model beyond those limits that was published earlier can no longer be verified or built.

**An independent check** sent real daemons a model at the new limits, of 16,320 folders and 64 deep, with paths of nearly 1,000 bytes. It held: each took 30 MB.
