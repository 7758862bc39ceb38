# A spoilt retired key blocks rollbacks

**Found by.** An independent check of backup, restore and keys.

**How it showed.** With the retired `rollout.key` spoilt, `rollback` failed and shore did not start.

**Cause.** One unreadable key file failed the reading of all.

**Fix.** Such a file is a warning, unless no other can be read.

**Test.** `a_spoilt_retired_key_blocks_no_rollback`.

**Cost.** A shore whose key in force is spoilt starts if it has a retired one, as a shore that lacks the key does.
