# 812. What a restore still cannot know

Each of these known faults was tried again, now that the boats keep a [postscript](810-a-postscript-beside-the-checkpoint.md).

## A rollout's plan

The rollout now comes back [paused and gated](bugs/28.1-a-restore-drops-a-gate.md), so `rollout wait` and `resume` work, and nothing
goes wider than was ordered. Its later stages and its holdback do not come back.

## What only shore's disks had

The rule of two people and the latest revocations come back from the boats. Tokens that were made later do not, and must not: a thief
of the rollout key could then give itself one. For audit entries, and records that no boat heard,
[the proof](bugs/K1-shore-loses-both-places.md) stands.

## An old copy that outnumbers its witnesses

Boats that were away can answer an old copy's roll call. Once it has given as many orders as it lost, its checkpoint is the newest.

- **Built.** A lone shore now also looks at each older checkpoint that it hears. One of its present term, whose entry it lacks, brings
  a restore. The restore opens a term, so no replay brings a second. `or_has_signed_more_checkpoints_by_the_time_that_a_witness_returns`
  shows it.
- **Left.** A witness that first meets another boat takes the higher number, and forgets its own. To keep both, a boat would have to
  know that neither descends from the other, which takes the names of all checkpoints in between, without bound. Numbers from the
  clock do not help, since the old copy's orders really are the later ones. `even_if_that_witness_meets_another_boat_first` is expected to fail.

An image with its memory, or several shores that are put back with etcd, take an old token until they hear a boat. Until then they have
the same state and the same input as a sound shore, so only asking a boat before every request could tell. That would end the API, and
its rollbacks, whenever no boat is in range.

## A log that etcd has lost

Until a shore that has the lost order runs, or a boat brings its checkpoint, every running station is in a state that it also has if
the order was never given. A postscript comes by the same frame as that checkpoint, and so no sooner.
[12.7](bugs/12.7-a-forced-etcd-forgets-a-pause.md) and [12.30](bugs/12.30-empty-replacements-end-a-doubt.md) stand.

## A frozen shore's hold

[530](530-which-of-two-holds-came-first.md) left two cases in which a shore that wakes gives its old hold again over its replacement's.
We had overlooked that a replacement always begins with a restore, and so with a term that the frozen shore's log lacks. Shore now
gives no hold again that it took before it heard a checkpoint of such a term. The cost is that a shore which has lost a restore along
with its other entries holds back too. Its order then stays unconfirmed in `status`, and the next one passes the number.
`so_is_one_that_shore_gave_before_it_heard_of_a_restore_that_it_lacks` shows both sides.

What is left is a replacement that was made from an image, which has the same term, and a boat's report that comes before the checkpoint.

## A release that came after a rotation's export

Shore signs a voided stage again because it holds the rollout key. It holds no release key, by design, and a boat accepts a manifest of
a closed epoch only if the root's rotation lists it.

| Option | Why not |
|---|---|
| Shore vouches for the release with the rollout key | A thief of the retired release key and of the rollout key could then run any model after the rotation. Boats on 0.4.0 would also drop it, and the fleet would disagree on what stands. |
| The rotation keeps all that is signed until it is imported | A signature has no date, so the retired key could sign in that gap for ever. |
| Shore takes no release after an export | Every backup of the records is an export, so publishing would stop with no rotation in sight. |

So shore refuses such a rotation unless it is forced, and [any other station warns](bugs/28.11-a-rotation-on-a-boat-gives-no-warning.md).
