# A quiet start

**The problem.** Narrow fleets [lost up to six rounds in their first ten](182-every-second-of-a-run.md), and never won them back. We printed every frame with its class, and what each delegate believed as each election closed. That showed three causes.

1. **Talk drowned the probe.** The first chunk goes out before there are control slots. Each hello or report from the second hop then destroys a symbol at the relay that is to feed it.
   Of about 990 frames, the relays of three fleets heard 560, 603 and 711, and needed 747.
2. **The manifest was stuck.** A lone relay's neighbours silenced its inventories, as Trickle should. The probe then deafened it, and in one fleet the manifest reached the second hop after 10 s.
3. **Rounds went to delegates that did not exist.** Every boat starts as a delegate. In a crowd, each boat missed the news that about seven had stepped down. It presumed that those lacked every chunk,
   and could not tell who else reached them. So four boats of one crowd sent the first chunk in turn, and jammed their relay.

## What each rule gains

We switched each rule off by itself, with [this patch](183-switches.patch), on 20 narrow tuning fleets of 1,000 boats. The figure is when 97% of the boats hold one chunk and two, averaged, with a limit of 118 s. With every rule on it was 62.6 s.

| Rule | Seconds lost without it | |
|---|--:|---|
| A boat that learns of a large delta holds back hellos and reports, but not alarms, until it joins | 3.5 ± 2 | Kept |
| Meanwhile a relay lists its records until the boats further out have them | 5.2 ± 3 | Kept |
| Only a neighbour that is further out, and whose list is known, is presumed to lack everything | 2.4 ± 2 | Kept |
| A boat that steps down says so four more times | -1.9 | Deleted, and [brought back](#two-deletions-that-were-undone) |
| Delegates send lists and subtrees more often while the air is idle | -0.9 | The same |

No single gain is certain at this size. We kept the first three because each also removed a slip that we had traced. The last two were never switched off together. Their code is in `8593c77d`.

## What failed

**A short probe, with the first chunk in an ordinary round.** Every boat had joined after 5 s, as we hoped. But the listeners then held a quarter of a chunk, and shore spent what was left of its turn on the next one.
Turns were split between chunks for the next 15 rounds, and relays fell short. The probe's 240 frames also gave first rounds of 964 to 1,381 frames, where 982 is right. One lone relay had not joined after 110 s, probably because it never got the manifest.

**A probe that goes on for its worst placed relay** ([the patch](183-probe-feedback.patch)). Two fleets of seven still left a relay short. In a third, the crowd had not joined and drowned the next hop.

**A wrong guess.** We took the missing delegates for lost resignations, and sent more. A boat at a crowd's edge loses about half of the crowd's frames to hidden senders, so some remained. It was simpler to presume nothing about them.

## Two deletions that were undone

Commit b22eac43 deleted those two rules, and a restarted boat's wait before its first claim. Two fault tests then failed narrowly. A false schedule cost 187 s where 180 are allowed,
and a crowd at 100 kbps took 20.04% of the air under a cap of 20%. We put the rules back, which is also the code that the figures were measured on.

That does not show that the rules help, because any change throws the dice again. The crowd's story exceeded its cap on 1 of 40 seeds without them, and on 2 of 40 at 6c45c0b3.
In its worst ten seconds, routine reports take about half of what is sent, and adverts and reminders most of the rest. Reports may save up their share for 60 s, while a cap is measured over 10. Shorter savings under a cap are the next thing to try. We did not trace the false schedule.
