# 971: a voided pause waits for shore's word

**The problem.** A new rollout key voids every pause, and shore signs the one in its log again. If the log has lost it, the boats switched a minute later
([bug 40.41](bugs/40.41-a-rotation-and-a-pause-that-shore-lacks.md)). A stolen shore loses both the key and the log, so the runbook's own steps did that.

| Option | Why not, or why |
|---|---|
| Linger for longer | Any time is too short for a shore that takes days to replace, and a restart ended it. |
| The rotation lists the pauses that stand | A boat on 0.4.0 could not read that rotation, and a pause can come after the export. |
| Shore takes a voided pause that it hears on the air | The thief of a shore has the frame key too. And shore hears only its neighbours, which may never have had the pause. |
| A boat's receipt says that its pause is void | One captured boat could then pause any release. |
| **A stopped boat signs the voided pause and sends it as a report** | Chosen. To make one up takes both a boat's key and a retired key. |

**The boat** obeys a voided pause with no end, and saves it. Any order under the new key replaces it, whatever its number, so a thief's highest number binds
nobody. It waits ten seconds before it tells shore. In a planned rotation shore's new signature comes first, and nothing is sent. No station takes a voided pause from another. A stopped
boat still tells it to its neighbours, since a resume is told only to a neighbour that has something earlier. A voided order used to count as the same as its own
repeat, which silenced the repeat. It now counts as earlier.

**Shore** acts only while it holds no order for the release, and its answer gives it one. So the worst that a thief with a boat can do after the rotation is to
pause each older release once.

| Shore's log | Shore's answer |
|---|---|
| Has an order that no restore has put in doubt | Has signed that again already. |
| Has none, or an earlier one from before a restore | Enters a pause, under a number of its own. |
| Has none and no restore, and the number is one that only a thief would use | Signs a resume with the number 0. |

We thought of ending every such pause at a shore that has never been restored. But shore already enters any credible pause that it hears before the rotation,
and the order of the two events should not decide. A needless pause costs one command.

**A trap.** A backup may hold a resume, and the fleet a later pause. The restored shore would sign its resume under the new key at once, and that would replace the boats'
voided pause before they had told of it. So shore does not volunteer an order from before a restore if that frees any boat. It signs one only for a boat that has something earlier,
and only once most boats have reported.

**Resumes.** [Entry 860](860-a-pause-that-travels.md) learnt none, and so a rotation brought back a backup's pause. Learning all of them would let a thief's resume outlast the
rotation. Shore now learns one only in place of a pause from before a restore. The entry is a pause of shore's own, which stops further stages and no boat, so the
operator still decides. A thief's resume at a restored shore cannot be told from the operator's, and it has freed the boats before the rotation in any case.

[Entry 973](973-an-order-in-doubt.md) has since replaced that wait, and has every boat that holds a voided pause tell of it.

**What is left.** An island that holds a thief's pause needs an export with a resume. So does a boat whose only neighbours have missed shore's answer too, until it meets another.
