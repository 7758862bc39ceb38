# `doctor` says that a stopped, sandboxed shore's disks are not mounted

**Found by** an independent check of restored and replaced shores, on real daemons.

**How it showed.** Shore had run with private bind mounts, like those of the packaged unit. It was not tried under systemd itself.

**Cause.** [The note of shore's disks](../341-where-shores-disks-are.md) caused it. It records those mounts, which a shell lacks.

**Fix.** A folder that is mounted on itself counts as no disk. Its parent's listing gives the inode underneath, which is
then the same. By the code, such a mount also made a missing disk look mounted inside the sandbox.

**Considered.** Knowing the folder again by its inode would fail once a restore had replaced it.

**Test.** `a_sandbox_is_no_disk`.

**Cost.** An existing `places.json` is written afresh at the next start.
