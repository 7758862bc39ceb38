# Canaries that die unseen, and a lucky holdback

Two tests of the verdict failed when other changes gave them new dice. Each had been passing by luck, so we mended the verdict and left the stories alone.

## Three canaries of twelve die

The release was recalled on only 14 of 24 seeds. There were two causes.

- **Only a boat's group mates listened for it.** In a sparse fleet they are often out of its range, and a pinned canary has none.
- **The plain rule counted a silence only if the boat had said that it ran the release.** A release that kills a boat as it loads never lets it say so. The lots already counted such a boat.

We guessed that the first was the whole cause, and were wrong. The last four columns are from the lab's model, with 500 good and 500 sick stories on seed 72, for each of 3, 6, 12 and 30 boats.

| | Recalls in 24 seeds | Good recalled | Sick missed | Need a person | Harm among twelve, in boat-minutes |
|---|--:|--:|--:|--:|--:|
| Before | 14 | 15 | 493 | 310 | 130 |
| Every boat listens for the boats of a stage of up to seven | 14 | 15 | 488 | 297 | 108 |
| That, and a witnessed silence counts before the first report too | 24 | 19 | 482 | 293 | 105 |

The second change costs four good releases in 2,000, presumably where canaries went out of range together before they had switched, and saves six sick ones. Seven is the most boats that a report can name as lost.
Listening for the boats of larger stages would make every boat that drifts away a piece of news.

## A tenth of the fleet reboots each minute

Shore raised an alert for twelve seconds, because five boats had crashed more often than the usual rate explains. That rate came from the six boats that were held back, and was treated as exact.
It is now raised by two standard errors of their count. If they never crash, nothing changes.

The alert is rare: 30 other seeds did not show it, before or after. One of those raised another alert, for a stage that was overdue, and still does.
In the model with 100 boats, on seed 71, one good release in 500 lost its alert, and so did one sick release. We first tried 4.5 standard errors, with the same results, and kept the smaller allowance.

## The demo's good rollout stalls

With soaks of five seconds, the demo's first rollout was not complete after 85 s on 15 of 240 seeds, and on 27 after the changes to reports and sampling. We did not find out whether that rise was chance.
The stalled stages that we read were inconclusive. A baseline of a few samples can be unlucky, and no wait changes it, yet shore waited three minutes before it drew more boats, whatever the soak.
It now waits for one more soak, if that is shorter. The default soak is not affected. Twelve of the 240 are still late, each because of that extra draw, and most by a few seconds.
The test plays eight seeds, so about one change of the dice in three will still fail it.
