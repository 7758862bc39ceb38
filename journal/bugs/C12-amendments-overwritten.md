# C12: one failed `stat` overwrote the amendments

**Seen.** After one I/O error, `revoke` replaced a chain of two amendments with a new first one, and `enrol` gave a number to a second boat.
Moving the file to a stick, instead of copying it, did the same.

**Cause.** `Path::exists` is false on any error, and a missing file meant that there were no amendments.

**Fix.** Only "not found" means missing. Each amendment also writes their count to `fleet/amended`, and a shorter chain is refused. That
catches an older file too, which an empty chain from `new-fleet` would not. A folder from before this change gains the count with its next amendment.

**Test.** `amendments_that_cannot_be_found_are_never_signed_over`. **Cost.** One new file in the fleet's folder.

**An independent check** removed, emptied and replaced the amendments, put a dead link there, emptied the count, and moved the roster. `revoke` and `enrol` refused each. An older chain passes only if the count has gone back or been removed too.
