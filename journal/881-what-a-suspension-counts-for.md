# 881: what a suspension counts for

A suspended computer's monotonic clock stands still, so [old reports passed for fresh](bugs/36.10-a-suspension-makes-old-reports-fresh.md).
Only the last of these options was built.

| Option | Why not |
|---|---|
| Run the protocol on the kernel's boot clock. | A soak, a hold or a holdback would end in a sleep in which nobody watched. On waking, every staged boat would seem to have fallen silent, which the verdict holds against a release. The gate's notices are on the monotonic clock too. |
| Keep a second time beside each that is shown. | Every such field needs it, and the next one would forget. |
| **Keep one list of suspensions, and add those that an age spans when it is shown** (chosen) | |

The list has 64 places. When it is full, the oldest suspension is added to the next, so an age can be too long but never too short.

A lease is time that somebody else counts, so it runs down by the length of the suspension:

| Lease | After a suspension |
|---|---|
| All the air | It lapses, unless shore has renewed it. A pause or a cap does not run down. |
| The lead among several shores | The shore neither leads nor counts as current until it has read etcd again. |
| A yes of `may_switch` | The boat asks once more. As with any late yes, only one is doubted. |

The crew's hold is saved as a lease on the boot clock, but is a hold, and a running daemon does not count a suspension against it.

The daemon finds a suspension by the growth of the boot clock's lead. It reads the boot clock first, so a process that is stopped
between the two readings sees too small a lead, and never a suspension that did not happen.
