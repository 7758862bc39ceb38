# 370. A restore overrules whatever was written without knowing of it

## The problem

A restore suspended the tokens, and paused the rollouts, that stood before it in the log. But a restored shore does not
know how far the log had come, so its entry can [stand too early](bugs/12.51-a-second-restore-suspends-no-token.md).

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Let the entry that joins a fork suspend the tokens. | A replacement's restore makes no fork, and a shore does not take in an entry from before its oldest volume. |
| Enter the restore again once every shore has merged. | Tokens work as soon as most have. |
| Count the restores in each entry. | A snapshot of 0.2.0 drops the count, so two different sets could have one size. |
| **Name the restores that the writer knew.** | Chosen. |

Six kinds of entry can undo a restore: a new token, a confirmation, the beginning and the resuming of a rollout, catching
up, and a snapshot. Each now names the restores that its writer knew. If the log has another, then the token is
suspended, the rollout stays paused, and the confirmation or the catching up does not count. A restore that a shore's
state lacks is taken in however old its place is.

## Cost, and what is left

- Those entries grow by about 15 bytes, and 20 more for each restore that the log has had.
- An entry of 0.2.0 names none. Once this release has entered a restore, a token that a shore on 0.2.0 makes is
  suspended until `token confirm`. Its rollouts go by their place in the log, as before, or no `resume` there would count.
