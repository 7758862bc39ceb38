# C4: `publish` signed a model that never existed

**Seen.** A checkpoint was replaced while `publish` read it. The command exited 0, and boats ran half of each. If the base was replaced
instead, the release could be built nowhere.

**Cause.** Each block is read by its file's name, and nothing was compared afterwards. The base was checked in one pass, and used unchecked in the next.

**Fix.** `publish` and `new-fleet` note each file's inode, length and time of change at the start. Before anything leaves the command, they list and hash
the model once more, and refuse if any of that differs. `publish` also checks the base again, and then builds the release from its delta as a boat will.

A file that its writer has left half done, and does not touch during the whole command, looks like any other. Nothing here can know.

**Tests.** `only_a_model_that_kept_still_is_signed` changes the file before each of the command's reads in turn.

**Cost.** `publish` reads the model once more and the base twice more.

**An independent check** published 16 times while a link to the model was turned, its folder exchanged, a file overwritten and put back, or one added and removed. Each was refused, or signed one whole model.
