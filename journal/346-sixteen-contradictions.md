# Sixteen contradictions in the manual of 0.2.0

An independent list of the promises found sixteen places where two documents disagreed. This is what stands for each.
Where only the words changed, the weaker statement was the true one, and any fault behind it stays in the list of bugs.

| | Subject | What stands | Settled in | Why |
|--:|---|---|---|---|
| 1 | A stage's size | Doubt can add up to 32 boats to its share. | Words | A second lot is how shore tells a sick release from chance. `--gate` keeps a stage to its share. |
| 2 | A captured boat's delay | Two or three times, or over an hour under a cap or for a whole model. | Words | Both figures were measured, in different cases. |
| 3 | Lies | A false claim delays a move by 20 seconds. Dropped reports delay a recall. | Words | Only a signed record extends the wait, and a liar has none. Flooding gets reports through, but slowly under a cap. |
| 4 | Rollbacks and the cap | A new rollback does not wait for the cap, and can still take 90 seconds at 100 kbps. | Neither | One is a rule of the sender, and the other a measured time across a fleet. |
| 5 | The detector during an upgrade | It keeps running, unless a config changes `activate`. | Product | The start of an upgrade runs no `activate`, and the launcher keeps its processes. A new command must be run to be tried. |
| 6 | Mixed releases | Stations can differ for weeks, from 0.2.0 on. | Words | 0.1.0 cannot read the later stages, and cannot be changed now. |
| 7 | `stop` | It runs whenever a boat must be rid of a model that it cannot replace, and should take under four seconds. | Words | Each further use keeps a bad model from running. `activate_limit` only caps the later tries, which let a slow `stop` finish at all. |
| 8 | Exit 0 of `rollout --wait` | The last stage was healthy. | Product | [A rollout that `promote` completes exits with 9](bugs/8.42-a-promoted-rollout-passes-for-healthy.md). |
| 9 | Repeating `publish` | It is safe, with `--version` too. | The help | The program already took a number that the same model has, and its help denied that. |
| 10 | A stolen shore | The fleet recovers by radio, and a gateway needs a new certificate for its backhaul. | Words | A certificate comes with a private key, which must not go by radio. |
| 11 | A track's version 1 | By default it is no model, and the first release is staged. | Product | Only `--model` still runs one at once, as 0.2.0 documented. |
| 12 | Clocks | No record depends on one. Holds and the holdback are timed by shore's. | Words | A length of time needs a clock, and a hold never delays a rollback. |
| 13 | A read-only disk | The revert is repeated every 15 to 20 seconds, so a restarted detector can run the model for 26. | Neither | The second figure includes the revert itself. `guard` closes the gap. |
| 14 | A full disk | The boat reverts as usual, except on ZFS or under a btrfs snapshot. | Both | The reserve now works on btrfs. Where freeing a file frees no room, none can. |
| 15 | Alert rules | They fire when shore notifies. | Product | [Two rules were late or missing](bugs/14.62-two-rules-lag-behind-shore.md). |
| 16 | The list in `verify` | Its 51 is about a hold that names no boats. Its 5, 52, 96, 112 and 232 stand as written. | Words | Each of those five names the bugs and limits that break it, and is not weakened to fit them. |
