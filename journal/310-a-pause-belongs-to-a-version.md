# A pause belongs to a version

A pause was a field of the rollout under way. So it ended in three ways that nobody had ordered: the rollout was
complete, it was begun again, or a newer one replaced it. After each, shore could sign a stage of the paused version.
Independent checks showed the first two, and the third followed from the code.

| Option | Why, or why not |
|---|---|
| Refuse `rollout` while the version is paused | The operator could not change the plan during a pause. A plan that makes shore pause could never be mended, since `resume` pauses it again at once. It was not built. |
| Read every beginning in the log as keeping the pause | A log of 0.2.0 would replay to another state than it had. It was not built. |
| Write a pause after the beginning | A crash can come between the two. It was not built. |
| A beginning says that it keeps the pause, and the state keeps the paused versions | Chosen. |

The mark on the entry is always set, and does not say whether the version was paused. A pause may still be on its way to
the disk when the beginning is decided, so only the replay can know that.

`resume` works for a paused version that has no rollout any more, which frees its held-back boats. `stage` and `promote`
are the operator's own word, and work during a pause without ending it. A rollback ends it, since a rotation can give
the number to another release.

When a snapshot and the entries before it disagree about a version whose rollout is over, the version stays paused. A
`resume` that came too late for the snapshot must then be given again.

A version's rules had the same fault, since they lay both in the rollout and in the newest stage. The entry of a `stage`
order carries its rules into the rollout, and the next order starts from the rollout's.
