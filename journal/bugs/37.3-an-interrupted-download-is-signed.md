# An interrupted download from a model hub is signed

**Found by** an independent check of the manual.

**How it showed.** `hf download` was cut off, and `new-fleet` made a factory version of two JSON files and no weights.

**Cause.** The client keeps unfinished files in `.cache`, which is left out unread.

**Fix.** Every command that signs a model looks for unfinished files in the clutter that it leaves out. It also looks where
Hugging Face keeps them if the model is one folder of a download, or a snapshot in the hub's cache. The recipe in the manual
stops if the download fails.

**Test.** `a_download_whose_unfinished_files_are_out_of_sight`.

**Cost.** A stale file from another download into the same cache causes a question too. A download that ends between two
files leaves no sign.
