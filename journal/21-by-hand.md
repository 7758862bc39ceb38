# Parcels and holds

## Parcels

**The problem.** A station took a release as one message, so publishing 45 MB took shore to 49.4 MB resident. A boat has a budget
of 32 MB, and an export holds many deltas.

| Option | What goes wrong |
|---|---|
| The command writes chunks into the data folder | Two processes own one folder. |
| The manifest first, then chunks as they come | A kill leaves the fleet wanting a delta that nobody has. |
| **Bundles of 2 MB, each synced before the next is read; the last carries the manifest into the ledger** (chosen) | An import that is abandoned leaves chunks on disk until it is repeated. |

The same publish now peaks at 11.9 MB, the build that follows included (one run each). An export lists its manifests among its
records, ahead of any delta: they are public already, and a rollback should not wait behind bytes.

Streaming had one cost that we first missed. A file damaged near its end would be refused *after* its first records had taken
effect. So `import` reads the whole file once before it hands anything over.

An export begins with the charter. That lets a machine with no station check the records, find the base and the epoch, and sign.

## Holds

A lease must end by itself, yet outlast a restart of the daemon, and no wall clock can be trusted.

| Option | What goes wrong |
|---|---|
| Keep it in memory | A crash in mid-line lets the model change. |
| Save its length, and begin it again at each start | A daemon that keeps crashing is held for ever. |
| Save a wall-clock time | A clock that is set back holds for years. |
| **Save the boot's identity and a time on the boot clock** (chosen) | A reboot ends the hold. It has interrupted the detector anyway. |

A hold gates only the move forward, so a rollback needs no special case. It stops a `check` that is under way. Once the swap has
begun it is refused, because a confirmed hold must mean that the model will not change.
