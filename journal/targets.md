# The targets, and where each stands

Times are seconds until the last boat holds the release, in the simulator unless a row says otherwise. "0.1.0" is the figure of that release.
"Not timed" means that the figure has not been measured again.

## The main job

| Course | 0.1.0 | Now | Target |
|---|--:|--:|--:|
| The archipelago, on a channel, mean of three seeds | 815 | 823 | 780 |
| Forty drawn fleets on a channel, mean | 899 | Not timed | 820 |
| `wide-sense`; `swell`; `rough`; `physical`; `sea` | 984; 949; 987; 1,057; 1,500 | Not timed | 880; 880; 920; 980; 1,200 |
| The archipelago, on links | 343 | 340, 347 and 352, the last on 1ca9c822 | 280 |
| Ten drawn fleets on links: mean; worst | 388; 455 | Not timed | 320; 380 |
| Real daemons on loopback | 34 Mbps | Not timed | 400 Mbps |

No work has aimed at these yet. The archipelago was timed again only to see that the new reports cost it nothing, which [at first they did](111-reports-beside-a-download.md).

## The verdict

The verdict by lots is the default. The figures are from the lab's model on seed 31, which nothing was tuned on, and [entry 72](72-the-verdict-by-lots.md) has them by kind of story.
The first four rows were measured again on 1ca9c822, and had not changed. The others are from before the last few fixes.

| What | 0.1.0 | Now | Target | State |
|---|--:|--:|--:|---|
| Wrong verdicts in 2,000 stories of 900 boats | 107 | 10 | 5 | Missed |
| Of those stories, the rollouts that need a person | 84 | 2 | 5 | Met |
| Wrong verdicts among 3; 6; 12 boats | 501; 288; 260 | 273; 294; 255 | No more than before | Missed for six boats |
| The same among 30; 100; 300 boats | 266; 149; 116 | 206; 107; 47 | No more than before | Met |
| Median seconds to recall a gross fall, among 900; 100; 30 boats | 70; 155; 130 | 150; 190; 200 | 180 | Met only for the large fleet |
| Wrong verdicts that twelve captured boats of 900 cause, in 60 stories of each kind | 3 | 0 | 0 | Met |
| Recalls that a captured relay causes, in 60 severe storms | Not played | 1 | 0 | Missed |
| Longest time on a grossly sick model with `--step-back`, in seconds | No limit | 402 | 600 | Met, but on [the seeds that it was tuned on](77-stepping-back.md) |
| Lines of code | 2,800 | Over 4,000 | Far fewer | Missed, and [rules for single stories have come back](75-mending-the-verdict.md) |

Among three boats 400 rollouts need a person, where 26 did. [Entry 107](107-are-the-tests-as-strict.md) lists the stories that the old judge got right and this one does not.

## The ground

| What | Target | State |
|---|---|---|
| The known wrong answers | Each is mended, with a test | All 34 reported cases hold. [The independent check](checks.md) has found others that are open: only 4 of its last 12 random runs kept every promise. The failed bound on lag with 1,000 daemons is [unexplained](109-what-the-redesign-costs-at-scale.md). |
| Data that 0.1.0 wrote | Opens whole | Met, on [fixtures from that program](89-old-data-always-opens.md) |
| Seams | `Track`, an ordered log, and one type for both places | Met. A track's catalogue is still the shared ledger, and `store` still reads the checkpoints that 0.1.0 wrote. |
| `.ci/run` on 32 cores | 15 minutes, for 36 | Met: 607 s on a clean clone of 1ca9c822, with Cargo's downloads and the system's packages already there |
| Outside checkers | One | [Met](103-one-outside-check.md) |
| The manual | 700 words in the README, and 25,000 in docs/ | The README has 760 words, and docs/ has 39,000, for 51,000. Missed. |

## Not begun

| What | 0.1.0 | Target |
|---|---|---|
| A fine-tune of every weight of 600 MB | 30 to 80 minutes | 15 minutes |
| A shore is destroyed in mid-release | The release never arrives | Nothing confirmed is lost, and orders are taken again within 30 s |
| Changing Driftnet or its config at sea | A visit to every boat | A release like any other |
| 10,000 boats on a channel | 1,123 s with one shore | 950 s with four. `revoke` now works at that size |
| Tracks, an API, and keys that are not files | None | Each works on real daemons |
