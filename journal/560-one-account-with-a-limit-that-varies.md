# 560. One account, with a limit that varies

**The problem.** Airtime was in three books, each priced by the config's cap for good: a backlog, which was also the cap on links; an
account on a capped channel; and a bucket inside unicast, for what a boat on links receives. Probes and the
floor never asked any of them. Nothing could slow a running station, as other traffic and an operator's order must.

## The design

There is one account with two columns, since a liar can touch only one of them:

| Column | Counts | A wait for it is |
|---|---|---|
| Own | What the station sends | As long as it takes |
| Shared | What it hears, and on a channel what it sends too | Bounded, by one rule (`GivingWay`) for pulls, probes and the floor |

Prices follow the *limit*: the least of the cap, the room left for other traffic, and an order. Pull, the floor and unicast take the limit for their cap.

| Option | Verdict |
|---|---|
| One balance, with no columns | Left. If waits for it are bounded, a station can outrun its own cap, and if not, a liar stops it. |
| Let `radio.share` itself vary | Left. A schedule whose duty differs from a boat's is foreign to it, so every change would split the fleet. Talk would slow down too. |
| **A fixed cap for talk, and a varying limit for deliveries** | Taken. So the `is_capped()` rules about talk remain, and are about the config alone. |

With no limit the arithmetic is the old one. Four runs on links gave the old times to the tenth of a second.

## The breaches, each alone

We listed the frames of each story's worst ten seconds before changing anything.

| Bug | Change | Without it | With it |
|---|---|---|---|
| 20.54 | A probe's batch is put off up to six times | Story 3200003031, 116 seeds: 13 over 15.5%, at worst 19.1% | None over 15.5% |
| 20.53, the floor | Its symbols are put off up to twice | U3's story, 4 seeds: 18.0 to 19.3%, settled in 4,733 s on average | 17.2 to 18.9% and 4,335 s, with the probe's change too |
| 20.55 | Inventories give way for one spacing | 3 seeds of 50 over 20%, at worst 24.2% | 1 of 200, at 21.4% |
| 20.55 | And each is staggered first | | None of 300 |
| 20.52 | A first schedule rests by the wall clock | 8 seeds of 12 over 50%, at worst 81% | None of 20 |

The first two stories no longer broke the cap on these seeds, so those rows show only that the margin grew.

**A wrong guess.** We thought that giving way would be enough for inventories. But a crowd learns a record from one frame, and thirty boats then listed it within
200 ms, while the account was still in credit. An account that goes by what is overheard cannot stop frames that are decided on together.

**Another.** At first the floor's symbols were charged beside a schedule too, and gave way there. That made the floor up to three times slower just where a liar had stalled the
schedule, and `not_with_signed_talk_under_a_cap` failed. The floor already keeps to the spells, which are paid for. U3's figures above are from before that was undone.

**The wall clock.** Two groups that exchange no frame can agree only through something outside the radio. The host's clock sets only where in each second the rests
fall, and only for a station that knows of no earlier schedule. A wrong clock gives the arbitrary phase that such a schedule always had, so nothing is detected or checked.
The old test then passed even with no clock set, since shore began both schedules by its own. So a new one has both halves start again: it was over the cap on 5 seeds of 10 with no GNSS, and on none with it.
The simulator gives a boat with GNSS the time to within 10 ms, which is a guess at a receiver with no pulse-per-second wire. We have not measured real clocks.

## The swarm

We played 180 fresh stories that draw a cap and have at most 60 stations, from seed 3956000000. None broke its cap, 175 passed, and three were stopped after 100 s on a busy machine.
Two failed, as they do on the earlier program: no boat of 3956000425 ends on the last version, and 3956000564 settles after 2,781 s, for 2,944 before. The earlier program played only the stories that failed.

## What is left: a rollback's own copies

On links at 100 kbps, one copy for each of 200 neighbours is 23.7% of ten seconds. We thought through three ways under 20%, and built none:

| Way | Why not |
|---|---|
| Skip the neighbours from which the rollback has already come, which halves the copies | One frame in a boat's name would then put off that boat's rollback. |
| Send at once to as many as the cap allows, and let the crowd spread it | A boat that hears only one station would wait over ten seconds. |
| Leave out the hello that goes with it | That saves under a tenth. |

So the rollback goes at once, and the account makes deliveries and talk repay it.
