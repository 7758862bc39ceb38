# A `publish` that failed counts as withdrawn after a rotation

**Found by** an independent check of status and publishing. [21.1](21.1-a-rotation-frees-numbers-and-forgets-rollbacks.md) caused it.

**How it showed.** An upload was cut off, and a rotation followed. The repeated `publish` took the next number, and asked whether the bytes of a withdrawn version were meant.

**Cause.** A release is listed before its upload, since the reply may be lost. After a rotation, the list cannot tell one that never arrived from one that was withdrawn.

**Open.** `--yes` goes on, and the old bug let a rolled-back model run, so that fix stays. Shore's audit log could tell the two apart. It has no test yet.
