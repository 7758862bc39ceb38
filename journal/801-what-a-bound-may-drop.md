# What the bounds on settings and approvals may drop

## The problem

Shore's state goes into each snapshot, and a snapshot must fit in one request to etcd. So the settings were cut to 16
versions and the approvals to 32, oldest first. Both numbers were below the 64 newest versions that shore can still stage,
so plain use lost a gate ([29.1](bugs/29.1-later-versions-erase-a-gate.md)) and an approval
([29.2](bugs/29.2-later-releases-erase-an-approval.md)).

## The options

| Option | Outcome |
|---|---|
| Drop the entries of rolled-back versions first | It mends the story that was reported. Sixteen trials that are not rolled back, followed by their rollbacks, still lose the gate. |
| Keep every live version | Shore takes 1,000 releases. At some 500 bytes each, a few tracks would pass etcd's 1.5 MB. |
| Refuse the order at a fixed count | A pipeline that tries each night's model on one boat would stop for good, since nothing would ever make room. |
| Keep the highest 64 versions | This was the first plan. But a fleet chooses that number as it is made, and the state does not know the charter. |
| Note in each order's entry which versions boats have forgotten | Chosen. |

A forgotten version is one that shore refuses to stage, so dropping it changes no decision. The state stays a pure function
of the log. Only the operator's own entries carry the note, so releases that a thief floods the mesh with drop nothing
by themselves.

Within that window, two things still make room, because a signed stage has them: a version that has had its stage of 100%,
and the boats that a version's stages name. The boats of a rollout that was replaced before its first stage are nowhere else.
They are kept, and the rollout that would take them past 2,000 is refused.

## The cost

At worst a snapshot has 64 unfinished versions on each of 16 tracks, which is about half a megabyte. A fleet that finishes or
rolls back its versions has 16 on a track, as before. A shore on 0.4.0 writes no such note, so nothing is forgotten on its
word, and its own snapshots still have the old bounds.
