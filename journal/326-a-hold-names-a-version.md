# 326. A hold names a version

## The problem

A hold began as "make no move forward". It learnt its version only so that a boat could return to it after losing
`data/`. So a boat that lost everything returned, and one that lost a single file stayed on the factory model for up to
30 days (bug 2.70).

## The choice

A hold keeps the version that ran when it began, and the boat returns to that however it lost it. A renewal keeps the
same version.

The version had been worked out as a side effect of writing the second place, and only while a model ran. With the
condition merely dropped, a hold that ended while the detector was stopped would have bound the boat to a version that
it could not repair. So the track works it out at each review, and the second place only copies it.

| If the crew begins a hold on the fallback, during shore's hold on the lost version | Why, or why not |
|---|---|
| Return all the same | The model would change in the crew's mission, with no new fault. |
| Keep a version for each kind of hold | It needs another entry on the disk, for a rare case. |
| **The hold that began last names the version** | Chosen. The boat then stays on the fallback until both have ended. |

Only the last was built.

## What is still special

A revert that falls past a version gives it one more try under a hold, and a revert may rebuild a displaced version.
Both belong to the rollback, which overrides the hold.

Only the second place can send a restarted boat back to the version. A boat that restarts on a fallback without that
place is held on the fallback. The place can be out of date, so each hold's own file keeps the version that it
began on, as a cap (bug 2.86).
