# Musters and shouts

**The problem.** [The way home](17-the-way-home.md) believes every relay. We gave the lab a tactic, `lure`, that says it is shore
and fakes receipts. With five of them among 100 boats, one good rollout in six reached everyone within 25 minutes, and one sick
one in six was recalled. The aim: wherever an honest path exists, reports get home in bounded time, at no cost in peace.

| Option | What goes wrong | Tried |
|---|---|---|
| Repeat, and draw a new next hop each time | No report arrives if every nearer neighbour is captured | [Yes](27-liars.md#reports-a-first-try) |
| Distances by a hash chain from shore | A boat can still tell the truth, or one hop less, and drop what comes. 16 bytes on every hello | No |
| A signed receipt from shore, and another parent if none comes | Each boat on the way must guess right at once, and a relay can pass its children's reports and drop its grandchildren's | No |
| Flood every report | 1,000 reports with their licences are 0.8 s of air for each boat that repeats them | No |
| **Shore signs whom it has heard, and only the rest flood** (chosen) | A minute or two under attack, and a captured boat can make the whole fleet repeat its shout | Yes |

A flood is the only one with nothing to lie about. It is pushed blind, four times by every boat, since a neighbour's "I have it" or
"I lack it" could be anyone's. That would be slow, but each boat takes the shouts in its own order, so a listener soon has them all, and
the next muster clears the queues. Each boat has one place in a queue and needs its own key to fill it, as in Perlman's robust flooding.

Shore cannot ask for an alarm that it does not know of. So the muster says what shore *believes*, and the boat finds the difference.

A muster's number is never saved. A restarted shore hears its old muster from a neighbour, and signs a higher one. Its random boot comes
back in every report, which is what makes a replay worthless.

## Measured

In `sim`: the default plan, a delta of 1 MB, and a sick release that scores 0.05 less. Seconds until shore signs the stage of 100%, or the rollback:
median and worst. "Mixed" shares 5% of the boats among all nine tactics; on bay, each seed draws five of them.

| Fleet | Captured | Seeds | Good, `channel` | Good, `links` | Sick, `channel` | Sick, `links` |
|---|---|--:|---|---|---|---|
| bay, 100 | none | 5 | 622, 652 | 612, 622 | 102, 152 | 102, 141 |
| | `lure`, shouts switched off | 3 | 1,123; 2 stalled | 3 stalled | 3 not recalled | 769; 2 not recalled |
| | `lure` | 5 | 677, 685 | 655, 666 | 168, 267 | 135, 175 |
| | `slander` | 5 | 675, 685 | 640, 662 | 166, 287 | 131, 171 |
| | mixed | 20 | 703, 939; **1 stalled** | 666, 902 | 191, 406; **1 not recalled** | 151, 600 |
| | none; shore killed four times | 20 | 627, 652 | 612, 622 | 92, 193 | 92, 184 |
| | mixed; shore killed four times | 4 | 709, 751 | 676, 970 | 286, 414 | 193, 233 |
| isles, 240 | mixed | 2 | 874, 1,015 | 820, 931 | 131, 132 | 100, 109 |
| Kestrel, 1,000 | mixed | 1 | 1,108 | 844 | 290 | 92 |

With shouts, no good release was recalled, every recall came at the first stage, and no promise broke.

**The miss** is one seed, on which two of bay's three canaries were captured and silent. Shore waited and named them, and one boat ran the version.
With nine canaries, the same seed completes and recalls as it should. We did not let one canary of three speak for the rest: a version that silences boats would look the same.

In peace, seed 1, counted in a scratch build. It is the air that a station hears, over the whole run and its warm-up:

| Scenario | Musters | Shouts |
|---|---|---|
| `kestrel-channel` | 0.7 s, of which 0.23 s while symbols were heard: 0.03% of the job | None |
| `canary-channel` | 1.4 s, and 0.62 s | 0.95 s, and 0.02 s |
| `rollback-under-load` | 1.1 s, and 0.29 s | None |
| `isles-channel`; `bay-good-then-bad` on both radios | 0.2 to 0.3 s | None |

## What the verdict needed

Getting reports home was not enough. [bugs.md](bugs.md#reports-and-the-verdict-under-attack) lists the ways in which a restart or a choosy relay could still
mislead shore. Their common cause: a boat with no news says nothing, so "up" and "not heard" looked alike. The waits are all 4 minutes, which is a
guess: a boat's longest patience, of 3 minutes, and one more for its shout to travel. We did not time single shouts.

One rule gives ground on "silence is not health". A captured canary need only say nothing, and one of three is captured in 14% of bay's rollouts. So when
most of a handful have soaked and one or two stay silent for 4 minutes more, shore widens, but as for any open question never past 50%.

`driftnet-lab verdicts --seed 2` gives the same table as [before](18-the-verdict.md#error-rates), to the last digit.

## Small sick islands

The table's islands of 14 among 100 reach everyone 25 to 29% of the time, but its cohorts are drawn at random. With shore's own, in 180 whole simulations
on `links`, 10 did: 6%. In the two that we traced, the island had only two boats in the stage of 25%, and two must be forgiven. We changed nothing. Staging the
neighbours of those two would tell, but liars choose whom they name as neighbours, and shore would be signing a stage that the operator did not plan.
