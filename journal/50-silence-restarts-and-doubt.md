# Silence, restarts and doubt

**The problem.** An independent check on real daemons found that "if canary health drops, every boat reverts" was not true.

| Seen | Cause |
|---|---|
| Six of nine canaries fell to 0.50, three were out of contact, and nothing happened in 21 minutes | A silent boat counted as well for an hour, and also kept the soak from ending. In a small fleet the test then needed seven of nine |
| One silent boat of three put off a recall for an hour | The same: with so few boats the test needed all three |
| A model that restarts its boat every 15 s was never recalled | All that a boat had measured was in its memory |
| With a few canaries down, shore signed the next stage | That was [our way to get more evidence](18-the-verdict.md#what-we-got-wrong) |
| The audit gave 0.872 for a model that scored 0.50 | A boat reports as it falls, and its score was the mean of its last six samples, five of them from before |

## Silent boats

| Option | What goes wrong |
|---|---|
| Forget a boat sooner than after an hour | While a release moves, honest boats hold their reports back. Liars would be the only voters |
| Count only the boats that run the version | The same, at the start of every stage |
| **A majority of the stage is enough, and a boat leaves the count once it has been asked and has not answered** (chosen) | Up to 330 s more, when the boats that are down are no majority without it |

The majority replaced a special level for small stages. The margin for liars still goes by the boats that the stage includes.

## Restarts

| Option | What goes wrong |
|---|---|
| The boat counts its starts on its disk | A write at every start, and a new field in the log and in reports. It still has to get a report out |
| A soak that does not end in time is sick | Boats out of contact would recall good releases |
| **Shore counts the boots that reports already name** (chosen) | A boat that never lives long enough to report is only missing, which alerts |

A boat that keeps restarting is down like any other, in or out of the stage, so power that fails all over the fleet is weather. The thresholds (four restarts, 15 minutes,
four times as often as before) are guesses that the table then bore out. On 12 real daemons the model that restarts every 15 s was recalled after 81 s (one run).
A model that brings the boat down *while it loads* never runs, so the boat reports it as refused after three tries.

## Doubt

Two kinds of doubt, a split and an inconclusive soak, became one, and it stages a few more boats. A rollout with one liar among three canaries now goes through
stages of 4 and 6 boats first. Two rules meet in a fleet of three with two canaries: doubt must not sign the next stage, and one liar must not
hold it up, but the only boat left *is* the next stage. There the other canary's word carries, after 4 minutes.

## Measured

[The table](../docs/rollouts.md#error-rates) is from seed 3, run once. Seeds 1 and 2 were used to settle the rules. The lab now waits an hour before it calls a rollout held, where it
waited 30 minutes, since adding boats takes time. It watches for 30 minutes after the last stage, and not after the first. It also plays the poll of the other boats, which it used to take as passed.

Against [the last table](44-a-quorum.md), the island of 14 reached everyone 182 times, where it had 247. Worse: 5% of slanderers recalled up to 3 good releases in 1,000, where they had
recalled none, and liars who wait until they are staged recalled 120 among 100 boats, where they had 99. We take it that a stage that grows gives them more draws.

## What we got wrong

| First version | Seen | Now |
|---|---|---|
| Boats that fell in their own soak were left out of the old hands | A mild storm recalled 5 good releases in 100, at 100% | They are left in: 0 in 1,000 on seed 2, and 1 on seed 3 |
| Boats not heard since shore's restart counted as well among the newer boats, and not among the old hands | A storm recalled a release, in an existing test | Both sides count only boats that were heard |
| One of three other boats being down was a storm | One captured boat saved a sick release, in an existing test | It takes two, if there are two |
| A storm recalled 6% of good releases in a fleet of three, and we blamed its start | Playing the poll changed nothing. It was the storm's end: the one other boat came up first | No recall for 2 minutes after a storm: 0 in 1,000 |
| At 100%, a boat waited 5 to 20 s to report after a start | Shore missed boots, and took 224 s to recall a model that restarts every 15 s | A boat that starts on the version on trial reports at once |

## The swarm

Stories whose attackers stay had been cut short twice, each time to keep them from the hour after which shore forgets a boat. They again run for an hour after their last
event, and ten minutes more for a `when`. They must still settle within 45 minutes, which is stricter than the first form's 60. So seed 504385 fails on the old code (3,272 s), and is kept in `found/`.

Seeds 0 to 299 passed on the final code. Seeds 504,000 to 504,799 passed just before the wait after a storm was extended to fleets with no boat to compare with.

## After an independent check

A second check, on real daemons and in `sim`, found four more ways in which a verdict was wrong or never came.

**One restart hid a sick release.** Twelve boats fell from 0.90 to 0.50 and restarted once, and shore called the version healthy. A restart wiped
the baseline, and shore let the other boats' scores stand in for it: one boat that always scored low was enough to acquit.

| Option | What goes wrong |
|---|---|
| Shore remembers each boat's baseline | It forgets when it restarts too, and may never have heard it |
| A boat without a baseline covers no soak | Needed, and done. Alone it only holds the rollout, and the sick version stays on the canaries |
| **The boat saves its baseline** (chosen) | Two more entries in its log for each staged release |

The second entry says that a soak ended well. Without it, a restart in a storm weeks later would look like a fall in the first soak. We also found that a
fall at the first sample after a start was dated 0 s, which means "on an earlier version", so it did not count at 100%.

**One wavering canary held a rollout for ever, with no alert.** It was well for two seconds in each minute. That set the judge's clocks back, but was too short to be logged and
acted on. Acting on every healthy verdict at once would still lose to a slow disk. So a break of under 30 s no longer sets those clocks back. In `sim`, 12 boats
now reach 100% after 1,092 s, as they do with a steady liar. They had not after two hours.

**The only boat outside a stage could block a recall.** Our fix for storms in a fleet of three, above, took one boat's word for a storm if there was no other.
A storm and a lie look the same there, so one of the two errors has to be chosen. Never believing it brings back the recalls in storms. Now it is believed for
15 minutes, and not at all if it has no score. The lab's storms last ten, so the table does not show the price: a longer one recalls a good release in such a fleet.

**A late sickness was never recalled.** The earlier stages were compared with the last only until the last soak ended. We first just removed that limit,
and 2 good releases in 1,000 with noisy scores were recalled at 100%, where none had been. That was in half an hour of watching, and shore watches for weeks: no level of the test survives that.
So after the soak it takes a majority, of the first stage or of all the earlier ones. Two things had been safe only because the time was short. Liars could pose as the only
boats that had run the version for long, so all of the earlier stages are now counted. And nobody was polled at 100%, so now the last stage's boats are.

On seed 3, four rows of the table moved, and one for the worse: among 12 boats that each lose power every 20 minutes, 2 good releases in 1,000 are now recalled at 100%, where
none was. The three canaries can all be restarting at once.

The docs also said that a soak does not wait for one boat in a stage of five. It does, until shore has added two more boats.
