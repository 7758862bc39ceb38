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

## A storm while the other boats are cut off

It recalled 170 good releases of 6,000 in [random weather with outages](I6-promoted-as-a-storm-clears.md#the-other-boats-go-unheard). The table now has it in rows of its own, in which every rollout has both the storm and the outage.

**One part was not the same evidence.** A canary that fell before it switched says so, and no version can have done that. Shore counted it as an accuser all the same.

**Fix.** If over a quarter of the staged boats fell before they switched, and more than may be lying, that is a storm. It is the last word on the weather until three of the other boats, or half, say that they are well. Shore goes on asking them, and alerts after 15 minutes.

| Good releases recalled, of 1,000 | Before | After |
|---|--:|--:|
| The storm comes before the canaries switch | 1,000 | 0 |
| It comes at any time in the first 400 s | 1,000 | 678 |

The 6,000 were not played again: that weather was drawn for the occasion, and is not in the lab.

**Tests**, in `weather_before_a_rollout`. `canaries_that_fell_before_they_switched_recall_nothing_while_the_other_boats_are_cut_off` failed before. Those after it guard the other side.

**Cost.** This is an exception to the rule that silence delays a recall by four minutes at most. A sick release whose canaries fell before they switched stays on them for as long as the other boats are unheard, with no limit, and two minutes more.
It goes no further, and shore alerts 15 minutes after the doubt began: `a_sick_release_is_then_held_with_an_alert_until_they_are`. `their_silence_delays_its_recall_by_four_minutes_at_most` is expected to fail.
With that limit kept, the proof below covers this story too, and all 1,000 good releases are recalled.
Shore already waits so when the other boats' own last word was of a storm ([B12](B12-storm-then-outage.md)). All 1,000 such releases in the table are still recalled at the first stage.

**No fix is possible for the rest.** Let the other boats be cut off, and every canary fall by the same amount at some time after its switch. Let the cause be a storm in one story, and in the other a release that sickens its boats at just those times.
No boat on the old version is heard, so shore gets the same bytes in both. It cannot make one: a boat goes back only for a rollback, which is the recall itself, and the boats that it could add are cut off.
Silence may delay the recall of the sick release by four minutes at most. So by then shore has recalled it, and the good one too. A longer wait only moves the limit, and would let a relay that drops the other boats' reports keep a sick model on the canaries for that long.

**An independent check** saw that fix hold for an hour, and through a restart of shore. Its test failed without it, as did those of I7, I11 and Z31.
