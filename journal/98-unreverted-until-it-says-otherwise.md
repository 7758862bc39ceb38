# A boat is unreverted until it says otherwise

## The problem

Shore listed the boats whose latest report named the rolled-back version. Reports are not saved, so a restart emptied the list, and the
page said that no boat still ran the version while one did. An earlier recall could also hide a later rollback, since the choice between
them followed an alert, and that alert came back once the newer version was rolled back too. Both were seen on real daemons.

Working through the first showed a third gap. A staged boat that last said "runs 1, downloading 2" and then left range was never listed,
though it may well have gone on to run 2.

## Options

| Option | After a restart | The boat that left before it switched | Cost |
|---|---|---|---|
| Save the list in the audit log | Exact, unless the disk is old | Missed | A write whenever a boat answers, during a revert |
| Save every report | The same | Missed | 900 writes a round |
| **Start from the signed stages, and strike off boats that answer** | Lists too many, until they report again | Listed | Nothing is stored |

Only the third was built. The first two store bad news, so any loss of data becomes an all-clear. The third stores nothing, and a loss
only brings a warning back. It also holds for a shore that was restored or replaced.

## The rule

A boat that a stage of the version included has left it when a report, written since shore started, names a newer version. A report that
names an older one counts only if it arrived after the rollback and no longer calls that version the newest. If a rotation has dropped
the stages, every boat is taken to have been included. The rule covers every rolled-back version, so a later release hides no straggler.

The rollback on show is the last in the log. A recall's alert now ends for good once a newer version is staged.

## What it costs

- After a restart, boats that had reverted are listed as "not heard since shore started" until they report. A boat that never returns
  stays listed until it is revoked.
- Boats report a revert after a random wait of 5 to 20 s. In a line of five, two were still listed 21 s after a recall.
- "Arrived after the rollback" compares a report's age with the wall-clock time of the log's entry. A clock that is set forward can strike off
  a boat whose last report neither ran the version nor called it the newest. Nothing but the display depends on that.

## An option that I dropped

Counting every boat whose model is unknown, against every old rollback, would keep a warning up throughout each later rollout, since each
switch passes through that state. An unknown model counts against the latest rollback, and against older ones only once it has lasted five minutes.
