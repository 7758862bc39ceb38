# Tracks and labels

**The problem.** A fleet must ship several models, to some of its boats, without changing any signed byte that exists, and without slowing a fleet that has one.

## The options

| Question | Chosen | Rejected, and why |
|---|---|---|
| What names a version in memory? | A local number, inside a ledger that belongs to one track. Sync sees all ledgers as one set. | A number that carries its track. Nearly every use of a version is a comparison, such as "newest", and each would have compared across tracks without a compiler error. |
| How is a track signed into a record? | New kinds, 41 to 44, with the name under the signature. | A new field, which changes the bytes of today's kinds. |
| What declares a track or a label? | A set of records from the root key, kind 40. | An amendment. A boat on 0.1.0 could not follow the chain past one, and would miss every later rotation and the rollbacks under it. |
| How does a rotation keep them? | As hashes among its stages. | New fields, for the same reason. |
| How does version 1 reach boats at sea? | As a delta from an empty model. | Whole blocks, which cross many hops slowly and cannot be relayed by boats that do not build them. |
| Where are the files? | In the same folders, with the track in each name. | A folder for each track, which would need its own log, lanes and clearing. |

## What failed

Shore at first judged only the default track, so a rollout on another waited for ever. It compiled, and every older test passed. The first test of a recall on real daemons found it.

## A debt

That bug shows the weakness of `Shore::on_track`. It swaps one track's reports, trials and troubles into shore's own fields, so that the rest of the crate can be written for one track.
That kept the change small while several shores were being built in the same files, but nothing makes a caller say whether it means one track or all.
Those fields should become a type that is passed in, as the node's `Track` is.

[The limits](../docs/limits.md#tracks) list what tracks cannot do.
