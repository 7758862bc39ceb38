# `doctor` says that a stopped, sandboxed shore's disks are not mounted

**Found by** an independent check of restored and replaced shores, on real daemons.

**How it showed.** Shore had run with private bind mounts, like those of the packaged unit. It was not tried under systemd itself.

**Cause.** [The note of shore's disks](../341-where-shores-disks-are.md) caused it. It records those mounts, which a shell lacks.

**Why that note stays.** The message names the file to delete, and the old bug could hide a rollback. No mend has landed. A bind of a
folder onto itself should not count as a mount.

**Test.** None yet.
