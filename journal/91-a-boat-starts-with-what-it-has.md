# A boat starts with what it has

Three faults had one cause: a boat's folder was assumed to be just as `enrol` had made it.

## A copy that followed the links

`scp -r` turns `current` into a plain folder, and drops the spare links. A rename cannot replace a folder with a link, so the boat could neither load nor revert, and `doctor` passed it.

A swap now exchanges the new link with the folder in one step, so the detector never finds `current` missing, and then removes the folder. Where the file system cannot exchange, it removes first.
A start makes the spare links again, since a swap on a full disk needs them.

The first version replaced any folder. A fault test puts a folder of something else there, to make swaps fail, and it caught that. It was right for another reason too: the store should not delete what it cannot recognise.
Only a folder that is empty, or shares a name with a built model, is now replaced.

## No charter anywhere

A boat that was enrolled before `identity/` held the charter, and that lost both places, had nothing with the root's key in it. The advice was to copy a file to it, at sea.

| Option | Outcome |
|---|---|
| Have the package's installer copy the charter | It helps only a boat that still has one, and the daemon already does that. |
| A new message of the protocol | A node cannot exist without a charter, so it would need a second, half-started state. |
| **Ask by the doctor's probes, before the node starts** (chosen) | Probes need only the frame key. A daemon answers once a second at most, in one of eight groups, so a replayed question costs what a replayed probe does. |

The boat takes a charter only if its own licence verifies under it, so a captured neighbour cannot give it another. It asks for six seconds, and otherwise fails as before, to be started again.

## A false `PROBLEM keys`

A boat that was enrolled after a rotation of the root has a licence that the charter alone does not bear out. With both places empty or old, `doctor` said that the licence was another fleet's. Worse, that boat believed the retired keys until it heard the amendments.

| Option | Outcome |
|---|---|
| Make it a warning | A corrupt licence looks the same, and the retired keys are still believed. |
| **Keep the amendments with the licence, as a certificate has its chain** (chosen) | `enrol` writes `identity/chain`, and each start merges it as it does the second place. A boat that lacks the file writes one beside its config. |

**What is left.** A boat that was enrolled after a rotation of the root, and lost both places before this release ever ran there, has no chain. It starts if it has a charter, and `doctor` names both possible causes until it has heard the fleet.
If it has no charter either, it can verify none, and needs a visit.
