# 531. What was left of a split

An independent check found four faults in [the signer's memory](431-a-split-is-prevented-and-noticed.md) and in
[the crossing](434-crossing-between-branches.md). Each now has a test on real daemons, which failed first.

## The computer remembered only the last branch

A forked copy of `fleet/` overwrote the one file, and a backup then caught up along the wrong branch.

| Option | Why it was taken or left |
|---|---|
| Keep the first branch, and never overwrite it | The first need not be shore's. |
| Refuse to sign in a forked copy | It may be the copy that shore follows, and a revocation cannot wait. |
| **One file for each branch** | Taken. A folder from before the fork signs nothing until an export says which branch is shore's. A crossing removes the other file. |

Exports are therefore read before the memory, and no longer after it.

## An import crossed too early

The reader of a bundle does not know the station's rollbacks, so it crosses at the first crossing. The command then demanded that
the station cross at that very one, though only the second repeated its rollback. The command now follows the amendments one by
one, as a station does by radio, and a part of a bundle no longer ends between two crossings.

## A key that shore could not retire

The rule wanted every track's key that the boat's branch had retired to be retired on shore's too. But shore cannot name a key that it never
heard of. It need not: a retirement is a rotation, so shore's branch must close that epoch anyway, and a declaration that it does not
list is void. The rule now asks only for the keys that shore's branch has kept. A station sees that from the rotation. Only the root
can see that both copies declared the same outside key, and `reunite` checks that.

The same demand could also never be met if a track had two keys in force, one from each copy, since `rotate` retired only the last.
It now retires them all.

## Two tracks of one name

Of two foundings, the first to arrive stays. With no rotation on shore's branch the boat's own stayed valid after the crossing, so it
refused every bundle with shore's. We first meant the boat to drop its own as it crosses. But any boat that has yet to cross would
hand it back. So `reunite` asks for a rotation, which voids it for good.

The boat then takes shore's bundles at once, and runs shore's track from its next start, as after any rotation that drops a track. Until then
the old track keeps its ledger, so that its detector is reverted. `reunite` says so. A neighbour on shore's own branch can have
heard of the other track too, which the test showed once in ten runs. Until its restart it does not pass shore's track on. To mend that, a
running node would have to replace a track whose jobs and commands may be under way, which was not tried.
