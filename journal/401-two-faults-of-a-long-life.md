# 401. Two faults of a long life

Both were suspected from reading the code, and a test then showed each.

## The quota of manifests

A station takes at most 32 MiB of manifests from the air under one set of keys, so that a thief's records cost bounded memory.
A boat forgets old releases, but shore keeps them all, and every one counted. With 138 manifests of the largest size, a
restored shore refused the boats' next one, and so could never catch up. Some 870 deltas of 45 MB on links weigh as much.

| Option | Why not, or why |
|---|---|
| Count only the window, at all times | A thief who signs ever higher versions moves the window, and would fill shore's memory. |
| Exempt what the log says that the operator published | The ledger knows nothing of the log, and a replacement shore has no such entries. |
| **Count the window when the ledger is read, and all that comes after** | A restore always includes a start, and a thief still gets 32 MiB in a run. |

The cost is that a thief gets a new quota at each start of shore, until the rotation. A shore that publishes 870 such releases
with no restart still stops taking manifests from the air, but it has no need of any.

The test is `a_restored_shore_takes_a_later_release_however_many_it_has_kept`. Its first form passed without the fix, because
it handed the record in as the backhaul does, which has no quota.

## What newer releases have crowded out

Shore remembers the last 64 releases that its entries touched. After a restore it pauses any holdback of which it knows
nothing, unless newer releases have pushed that version out. It took that to be so if all 64 were newer. The rollback of one
very old version put that version among them, and shore then paused every old version between.

The state now notes the highest version that it has forgotten. The old rule stays beside it, for a snapshot that lacks the
note. The test is `even_after_the_rollback_of_a_still_older_version`.
