# A hold and a stage that arrive together

A boat has a release's bytes and sails out of contact. Shore holds it, and then stages the release to all. When the boat returns, the stage comes by the exchange of records, and the hold in shore's list.
The list came up to 6 s later, and a boat with a small model had switched by then. With a 600 MB model the build took longer than that, and no hold was lost in 80 runs.

Twelve boats on four hops, 30% loss, a 3 MB model, 20 seeds for each cell. The table counts the runs in which the held boat switched.

| A boat waits, for 20 s at most | One boat was away: channel, links | Six were away together: channel, links |
|---|---|---|
| Never | 11, 14 | 10, 10 |
| While a neighbour nearer to shore advertises another list | 0, 0 | 10, 10 |
| The same, and for 20 s after it has had no way to shore (4 seeds) | 0, 0 | 1, 1 |
| **While its latest list is older than the stage** (fresh seeds) | 0, 0 | 0, 0 |

The first rule failed in a group, because the inner boats hear the stage from neighbours that have the old list too. The second rested on a wrong guess: boats that are cut off together go on taking each other for a way to shore, and had not noticed after five minutes.

Both were guesses from unsigned adverts. The rule that stayed compares two signed dates, and replaced both. For it, shore signs a list with each stage. That costs one more list for each stage, and a boat that could switch at once waits until that list has come.
A stage that is carried to an island by hand waits the whole 20 s. Rollbacks, and returns to a version that the boat has run, do not wait.

The rules that lost are in the history of `crates/node/src/routing/mod.rs`, as `may_lack_a_list`.
