# A refused new shore leaves its name

**Found by.** An independent check of backup, restore and keys.

**How it showed.** After a refused `new-shore --name`, the next replacement shore demanded etcd.

**Cause.** The name was saved before the licence was signed.

**Fix.** It is saved just before the folder is put in place.

**Test.** `a_refused_new_shore_leaves_no_name_behind`.

**Cost.** None.
