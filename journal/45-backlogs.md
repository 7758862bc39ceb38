# Backlogs

**The problem.** Four of 10,000 seeds did not settle in their half hour, all on `channel` with 20 boats or more. I took the cause to be the order in
which releases get the air. For two of them it was. Beyond that, order turned out to matter very little.

Times are seconds until the fleet has settled, against a limit of 1,800. Stories whose attackers stay are scaled to that. I compared
sets of slow stories, picked from 36,000 draws. One story varies by a third from seed to seed, so a mean of 48 runs is good to about 3%.

## What was wrong

| Found in traces | Now | Before | After |
|---|---|---|---|
| Relays fetched spare deltas newest first, so the base that a canary needed came last | The way to each staged version is *due*, and goes first | 752, 755 (and 25, when the canary was near) | 29 to 41 |
| Any delta that arrived kept a boat from starving, and so from searching, though the one that it needed was lost | Only the one that it needs next counts | 1,208 to 1,291 | 274 to 301 |
| A model that was built as a base, or relayed, was cleared away, and fetched again after a rollback | A *runner-up* is kept during a trial, and a favour while anyone searches | 253 | 2 |
| A favour outlived the asking by 150 s at every hop, so models that nobody wanted crossed the fleet | It ends with the last ask | | |
| Every count of hops changes as each relay finishes, and boats changed guides each time | A guide that is at work yields only to one twice as near | 1,835 | 1,572 |
| A beat that was sounded amid other releases ran at a half to a quarter of the radio's pace, to its end | It follows the precedent of the last | 2,067 | 1,581 |

The first three rows are the short scenarios in `crates/lab/tests/found/`. The last two are means of six seeds, of 205663 and 501068; other
work on the beat landed between the two figures for 205663. The first two fixes together took the 52 slowest stories from a mean of 832 to 704.

## What did not help

| Tried | Mean, with it and without |
|---|---|
| No spare deltas at all. They are sometimes needed after a rollback | 773 and 704 |
| None for 200 s after anything more urgent is heard | 716 and 709 |
| Asking for nothing while a neighbour is sent what we hold | 708 and 709; 1,029 and 1,020 |
| An oracle that stops every spare delta while any boat is being fed | 1,040 and 1,044 |
| An oracle that moves one delta at a time in the whole fleet | 1,193 and 1,044 |
| Taking a model to cost no more than deltas of its size | 705 and 693 |
| Passing on an ask before the relay is free to fetch it (205663) | 1,809 and 1,835 |

The oracles were the useful failure: no scheme of priorities could do better than they did. These fleets move a megabyte in about 100 s, by beat
or by pull, so what counts is to send fewer bytes and never to stand idle.

I first dropped the precedent too. It gained 2% in the mean, which is noise, and I forgot that a limit is about the tail. The next long run
failed on exactly that. It applies only to a beat for another release, so a single release spreads as it did.

## Liars in a search

Both limits that had been worked out on paper came up within a few thousand seeds. A guide that says for ever that it is being asked is now doubted
after five minutes of idle air, and 30 s more for each hop. A boat tries all of its older versions in turn, and not only three. Each liar on the
way, and each lost version, still costs three minutes or more.

## The swarm

It now draws `when`, `canaries` and `same`, so its seeds mean something new. It shows every fleet that needs over half of its time.

| Seeds | Code | Failed |
|---|---|---|
| About 2,800 from 310,000, without big fleets on `channel` | The first fixes | 311347: a liar held a search up |
| 4,237 from 400,000, the same | With that mended | None. 401017 took 2,675 s of 2,700, for a lost voucher |
| 3,850 from 500,000 | `256a6fb` | 501068, after 2,291 s: the slow beats |
| 500,000 to 509,999 | That, and the precedent. 1,925 on `links`, which has no beat, were not run again | 504385: the swarm's own fault |
| The 598 of those that its mending touches | `ed503d8` | None |

504385 had settled in minutes. But I had added ten minutes to the limit for a `when`, which ran a story with attackers past the hour
after which shore forgets a silent boat. Shore then rightly rolled a sick release back. Those stories have their old limit again.
That is a limit changed after a failure. An independent check found it as strict as before, and pointed out that what the run saw is real and **open**: in that
fleet of three, a sick release ran for an hour because the captured boat was silent.
So no one build has yet run all 10,000 clean.

**The slack is thin.** Of the 10,000, eleven fleets needed over half of their time, and the slowest 1,644 s. That suggests one failure for slowness in every 10,000 to 20,000 seeds, which is a guess from the tail.
Of the old four, 205663 and 207322 averaged 1,570 over six seeds each when last measured, before the precedent, and one seed of 207322 took 1,818.
