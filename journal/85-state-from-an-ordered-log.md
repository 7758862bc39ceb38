# Shore's state from an ordered log

**The problem.** The audit log was shore's state. Each question, such as "was this version recalled?", was a backward scan of the last two volumes: there were over twenty of them.
What had been archived was forgotten, so standing alerts were written again in every volume, and `status` lost the newest rollback after 1,000 to 1,500 entries.
Two devices kept late entries in order. Serial numbers leapt by 1,000,000 when the second place had not answered, and each entry listed the restores that its writer knew of.
None of this could be given to several shores.

Now `State::apply(entry)` is the only reader of entries. Each volume's heading holds a snapshot, and the audit log is the same entries, shown.
The state follows an `OrderLog`, which has `append(expected_revision, entry)` and `watch(from)`, and does no I/O.

## The order of entries

A local log is a set of notes in two places, and one place may answer late or not at all. So shore must sometimes write while it lacks entries, and what it writes must come after them.

| Option | What goes wrong |
|---|---|
| Leap the serial number, as before | Two blind starts from the same old data folder leap to the same numbers. A place that has itself seen two leaps outranks a newer order that made one. |
| Take the term from the wall clock | It is right only while the clock is, and nothing shows when it is not. |
| Each entry lists every term that its writer knew, and more is later | This was the device for restores. For blind starts too, a station that restarts daily with a dead second place would add 4 KB to every entry in a year. |
| A term that is only a number, as in Raft | Raft's votes make numbers unique. Here a lost shore and its replacement both choose the next number, and the lost one may have gone further. |
| **A term has a number, a random ID and its parents' IDs** | Chosen. |

Entries sort by term and then by serial. A blind start, a blank second place and a restore each open a term, at the first write. If two terms have no common successor, the log has forked, and nothing can say
which was written last. Shore then writes `Rejoined`, which pauses the rollout and alerts. That one rule replaced the repeating of a restore, and also covers two blind starts, where the leaps had been ordered by chance.
Whether a restore has caught up is kept for each branch, or the lost shore's "caught up" would vouch for its replacement.

## Snapshots and late entries

My first plan was the textbook's: the state is the newest snapshot and the entries after it. Two existing tests show why that is wrong here. A heading can be written while the second place is still silent,
and the pause that then arrives lies before it. Folding from the oldest snapshot is wrong too, since an old data folder and a newer second place leave a gap between them.

So a snapshot counts how many entries it sums up, and replaces the state only if that is at least as many as have been applied. The rollout is merged by the positions of its orders, so even an order
whose volume was archived counts. Before a volume is archived, shore checks that the rest of the log gives the same state, and otherwise writes a heading first.

`state/tests.rs` plays 300 random histories. The notes in any order, with repeats, give the writer's state, and so does the log from any snapshot on.

## What each change gains

| Change | Gain |
|---|---|
| The fold | No decision reads the audit log. Alerts are not written again in each volume. The last 16 rollbacks, 64 releases and 16 deliveries outlast archiving. |
| Terms | Serial numbers count on by one. A fork is noticed. |
| Parts that own their fields | The log, the state, the orders in hand, recovery and troubles each have a folder. |

It did not make the code shorter: these parts went from about 950 lines to 1,500. The scans were short because they forgot.

## What it costs

- A late entry can now share its serial number with another. The notifier knew entries by serial and time, and would have taken a late recall for one that it had told. It now counts them. I found that
  only because one test waited for a serial above 1,000,000.
- A second place that comes back with notes from over a volume and two terms ago looks like a fork, since the term between is archived. The rollout is then paused once without need.
- An entry that comes after its volume was archived, and is not an order to the rollout, is filed but changes no state. Its signed record still counts.
- The state is bounded, and my first bound forgot the oldest of 64 releases whatever it was. An independent check found that 64 publishes then ended a standing recall alert.
  Releases that alert, or were lately staged, now go last.
