# Rollbacks: one burst, and then the hellos

**The problem.** Each past bug had added a way to send a rollback, until there were ten: Trickle's news, inventories, replies, answers to `Installed`, reminders, short reminders, hellos, volleys, repeats by lot, and summaries.
Summaries were also a second source of truth, with their own storage, predicate and alert. A rotation ended them, so a boat could go back to a rolled-back version, and to prevent that a rotation dropped stages, which made status wrong.
Five tests were expected to fail because of them.

## The design

A rollback is a record. It is fetched like any other, and a station also sends it unasked on two occasions: in a burst when it is new, and with hellos ever after. All of that is in `sync/rollbacks`.

| Was | Now |
|---|---|
| News, volleys, repeats | One burst, on both radios. Every station sends the volleys, where it used to depend on the size of the crowd |
| Short reminders, with their own timer, savings and list of suspect digests | Hellos are already a floor that made-up names cannot stretch past 30 s. What a neighbour asked for goes beside the next four |
| A rollback in each reminder | Gone |
| Summaries | Gone. Hellos carry the newest rollbacks, and the rest in turn. A summary on a boat's disk is still obeyed |

Hellos got no second digest. The one that they have covers every rollback, and nothing would have acted differently on a second.

A boat that is not heard could never verify a rollback under a key whose rotation it had missed. Hellos now bring the amendments too, a piece at a time.

## Results

Seconds until the last of 1,000 boats has a rollback, in the archipelago at 2 Mbps and 20% loss. It is signed 25 s into a transfer.

| Radio | Seeds | Before: mean, worst | After: mean, worst |
|---|--:|---|---|
| Channel | 12 | 1.18, 1.5 | 1.11, 1.6 |
| Links | 3 | 1.8, 2.0 | 1.3, 1.3 |

The channel is unchanged. Three earlier seeds had suggested that it was twice as slow, which was chance. Links gain because the first volley goes after 100 ms, where Trickle's first push took 100 to 200.
The crowd, cap and liar tests pass with their limits as they were, and so do 300 fresh swarm seeds. A real daemon of version 0.1.0, behind a relay and a shore of this version, obeyed a rollback that it heard at once, and one that it had been off for.

## What failed

- **Taking the newest rollback out of inventories.** Every test passed, but one had only a bound on its mean. In its story, an island that is busy with a transfer meets boats that know of a rollback. Over 100 seeds on a channel, the last
  rolled-back symbol was sent 1.9 s after they met before the change, 4.5 s without that piece, and 1.3 s with it back. Runs over 10 s were 2, 16 and 1. A boat under a hidden sender hears few frames, so each must be enough by itself.
- **A short reminder only when full ones have had no air.** Under a cap on links, a full one does get air, and is then sent to one made-up name after another. A record never arrived. The trigger is now a difference that lasts.
- **Drawing the older rollback's turn by lot in a schedule,** where a hello that waits for a beacon is replaced by the next. A test suggested that the two kept step. They did not: the test bench was spoiling the frames. The lot was taken out again.
- **The newest rollback in every hello, without exception.** By arithmetic, two boats that agree would spend 44 kB in ten minutes, against a test's limit of 40. So once a later version has gone to all, they send two in every third hello. With summaries such a pair
  really spent 78 kB.

## What it costs

One hello used to prove every rollback. Now a boat that is not heard gets an old one in its turn. With 40 rollbacks that is within five hellos from a lone station, and within 120 from one of a crowd or of a pair that agrees, which for the pair is eight minutes.
Each rollback that is new to the boat keeps it from moving forward for 20 s more, so it is safe while they keep coming. But a boat that lacks only a few old ones, and hears a single such station, can activate a rolled-back version and then revert when the turn comes.
A boat that is heard names its versions, and is answered at once.

The burst still has two timetables on a channel, the volleys and the repeats by lot. Volleys alone were not tried, since the crowd tests bound each separately.
