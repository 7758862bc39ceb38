# Shore signs a voided stage again

**The problem.** A rotation lists the stages that stand, from an export. A stage that shore confirmed between the export and the import was
void, and the runbook's own `import --withdraw` let that through. A boat that was away then never got the version. We had argued that
this [could not change](bugs/12.20-withdraw-takes-more-than-was-named.md), because the root cannot keep a stage that does not exist yet. That
is true, but the root is not the only one who can sign a stage.

| Option | What goes wrong |
|---|---|
| Refuse the import | It was so without `--withdraw`. It cannot be so for a rotation that comes by radio, or that answers a theft |
| Note the voided stages in the rotation's entry | A rotation that comes by radio is in the ledger before it has an entry, and the stages are gone by then |
| Draw a new stage of the same share | It has other boats. Those that already run the version would be nobody's canaries |
| Sign again whatever the log calls shore's or the operator's | An imported stage is the operator's in the log, and an export can carry a thief's |
| **Keep the record of each stage that shore signs in its entry, and repeat it under the new epoch** | The log grows by the size of each stage |

The repeat differs only in its epoch, so the boats, the lots, the rules and the date of the holdback stay. Stages are repeated oldest first, and before a
lone shore takes the next order. A snapshot keeps 16 kB of them for each track. Narrower stages go first, since each includes the earlier ones.

**Shore does not repeat**

- a stage that it only heard, or was handed;
- a stage from before `revoke shore`, since the thief of one shore could write in the log of all;
- a stage of a release that is withdrawn, rolled back or found sick;
- a stage of a paused version, until it is resumed. A stage can be committed and then kept off the air by a pause, and a repeat would send it.

[The earlier reason](bugs/C6-rotation-voids-stages.md) for not doing this was that a rotation may be meant to stop whoever ordered the stage at shore. But a
rotation from a fresh export keeps such a stage anyway. A pause or a rollback is what stops it.

**A trap.** A stage ends the alert about a withdrawn version, because it shows that the fleet has moved on. A repeat shows nothing of the kind, so the facts about
releases pass over it.

**Deleted.** `import` no longer compares the stages before and after, refuses, or composes a command for the operator: about 70 lines.

**Cost.** None in availability. The stage is missing for a moment, or until shore has the new rollout key, and `stage_voided` is raised only in the second case. The log
lacks the records of stages that 0.3.0 signed, so those still need the alert. A release that came after the export is still withdrawn, since shore has no release key.
