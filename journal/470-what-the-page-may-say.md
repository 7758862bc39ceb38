# 470. The page says one thing, and a button keeps its meaning

## The problem

Three shores with real etcd, watched in a browser, showed six wrong answers. In the worst, version 10 was rolled back at
a shore that was cut off. For five seconds another shore said "Live", showed no recall, and had one red button, which
rolled back the good version 8.

Most had one of two causes. A signed record reaches a shore before its entry does, and the page read some facts from the
records and others from the log. Or two parts of the page each worked out the same fact in their own way.

## Records that are ahead of the log

| Fault | What was guessed | What is now known |
|---|---|---|
| No recall for five seconds | A rollback with no entry counted only during a rollout, or at a shore that may be old. | Shore lists the rollbacks that its log lacks. |
| "Shore knows of no stage of it" | The widest stage came from the log alone. | Shore's view takes the wider of the log's and the ledger's. |
| "A station that shore cannot name", for good | The first entry of a rollback was the true one. | An entry says whether its writer had heard of the rollback before. |

The guess could not simply be dropped. The state keeps 16 rollbacks, so "not in the history" is also true of every old one.

For the name, three other rules were considered, and none was built:

- Any later entry with a name wins. An operator who repeats a stranger's rollback would then be shown as its author.
- The earlier date wins. That fails when the cut-off shore's clock is five seconds fast.
- The lower serial number wins. A cut-off shore numbers its own alerts meanwhile, so its original can have the higher one.

The mark costs one field in a rollback's entry. An entry from 0.3.0 lacks it, so such a rollback stays nameless in the
panel, and the audit log has the name.

Reading the rule for red found a second way to the same harm, with one shore and no fault. Only the latest rollback made
a version a fallback. So after rolling back 3, and then a version 4 that was never staged, the good 2 had the red button.
Any rollback now counts.

## Buttons

A right colour is not enough, since any panel can grow and move the buttons.

| Option | Why not |
|---|---|
| Freeze the row while the pointer is in it | The row itself moves when a recall appears above it, and a finger does not hover. |
| Disable new buttons for a second | A pointer can rest for longer, and every urgent rollback would wait. |
| Cover a place that another order has taken (chosen) | It costs 1.5 s at that place, or a move of the mouse. |

The focus used to stay at its place in the row, which had the same fault for the keyboard. It now stays with its order.

## One doubt

Shore enters a verdict again when its kind changes, a shortfall is added or more boats are drawn, and each entry was a
notification. Comparing the texts would not do, since their figures move. One notification for each stage would not either:
a doubt over absent boats can last for days, and would hide a real fall. So a doubt is told once, and once more if it
becomes an accusation. The rule reads only the audit log, so shores agree and nothing new is stored. If the log is
archived during a doubt, the next entry is told again.

## Smaller decisions

- A pause whose answer is lost now ends as "unknown" after 10.5 s, and not 30. It is safe to repeat, and the rollout may be
  going on. The cost is exit code 7 where etcd would have answered between those times.
- A shore tells the others at once that it has no majority, in a message of its own. Sending `trouble` early would have
  made a shore on 0.3.0 alert at every restart of etcd.
- A boat whose silence counts against a release is no longer among the verdict's unhealthy boats, in the text, the
  chart or `trial_down`. The verdict itself is unchanged.
- The dashboard's own secret is checked before the wait for tokens, which it never needed.
- The list of unreverted boats is made in one pass, where it took one for each rollback. Each boat's row in
  `status --json` still lists every rollback that it could have got.
