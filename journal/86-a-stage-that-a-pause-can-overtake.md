# A stage that a pause can overtake

**The problem.** Shore signs the next stage by itself, and must save it before it is sent. While that write hangs, the operator may pause. The pause takes effect at once, and the stage must then never leave,
not even after a restart that finds it on the disk. Shore did this with drafts: a hidden entry that held the signed stage, a scan for whether the draft still stood, and then a second entry when it left.

## Options

| Option | What goes wrong |
|---|---|
| Save the stage as a record, beside its entry | A restart loads every record, and so sends the stage that the pause had overtaken. |
| One entry, which a later pause cancels | The log is the same whether the stage left before the pause or not, so the audit log cannot say which. |
| The overtaking entry takes the same serial number | A blind start reuses serial numbers too, and would void a stage that had left. |
| **A conditional append, which the overtaking entry names** | Chosen. |

None of the losers was built: each fails an existing test on paper.

The stage is one entry, appended with the revision that it was decided on. That is a compare-and-swap, which a replicated log has. A disk cannot call a write back, so the local log voids it instead:
each entry that is appended while the stage is undecided says that it overtook the stage. Whether an entry is void is thus a function of the notes alone. Once the entry is committed, the state holds the signed
stage, and shore sends it. A start sends it again if the ledger lacks it.

**A hole in my first design:** the overtaking order can itself be refused, and then nothing on the disk says that the stage is void. So later entries go on naming it until one of them is committed.

Any entry overtakes, and not only a pause. A verdict that changes during a slow write therefore voids the stage too, which the drafts did not, and shore decides again ten seconds later.

## What is not changed

An operator's order that the disk hangs on for 15 seconds still takes effect unsynced, with exit code 6. The write cannot be called back, so the order can no longer be refused, and the operator is told.
For the local log that is its commit. A replicated log need not do the same.

If shore dies between the commit and the sending, and is paused before it has sent the stage, the audit log shows a stage that never left. `status` takes the percentage from the signed records, and is right.
