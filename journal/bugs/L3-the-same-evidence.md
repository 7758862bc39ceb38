# L3: a good release and a sick one can give the same reports (open)

**Seen.** These are in [the error rates](../../docs/rollouts.md#error-rates) and [the threat model](../../docs/threat-model.md#health-reports), and were in no list of bugs.

| The reports | One cause | The other | Shore |
|---|---|---|---|
| Three or more staged boats fall once they are staged | A release that sickens them | Captured boats | Recalls |
| Two boats fall in a hand-signed stage of four, and a third is dead or keeps restarting | A sick release | Two liars | Recalls |
| Most of the first stage falls, after the rollout | A sickness that takes hours | A squall over three canaries | Recalls |
| The canaries fall, and no other boat answers for four minutes | A sick release, and an outage | A storm, and an outage | Recalls |
| All fall in the only soak | A sick release | A storm | Recalls |
| Most boats keep restarting from when they switch, and none is left to add | A release that restarts them | Power cuts that began just then | Recalls |
| Most boats keep restarting, from shortly before they switch | Power cuts, and then a release that restarts them | Power cuts that go on | Holds, and alerts |
| The last stage falls, and the earlier ones seem well | A sick release | A storm, and a relay that drops some alarms | Recalls |
| All but one are staged, and all fall for 15 minutes | A sick release, and one liar | A long storm | Recalls |
| Two staged boats fall, and no others | A sick island | Two liars | Goes on, and alerts at 100% from one boat in 100, and three |
| The staged boats fall silent | A release that kills its boats | An outage | Holds, and alerts |

**Why it cannot be fixed.** Shore has only the reports. Whatever it does in a row, it is wrong for one of the two causes. More boats and more time are what it can buy, and it does.

**Tests.** `what_shore_cannot_tell_apart.rs` has seven of the rows as expected failures, each beside a test that asks for the opposite on the same reports.
Both rows of restarts are in `silence_and_restarts_hide_no_sickness.rs`, in the same way. An independent check met them on real daemons.
