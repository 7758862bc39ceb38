# A newer download delays a recall

**Found by** an audit of the promises. The manual listed it as a limit.

**How it shows.** In `sim`, with 60 boats on a channel of 500 kbit/s, version 2 falls to 0.50 while 45 MB of version 3
are moving. These are the longest times that a boat ran sick, in seconds, from one seed each:

| Version 2 falls | No version 3 | Published | Staged to 10% | Staged to 100% |
|---|--:|--:|--:|--:|
| On its canaries | 38 | 105 | 98 | 110 |
| On every boat, in the soak | 63 | 101 | 103 | 101 |
| In its holdback | 51 | 160 | over 690 | 581 |

**Cause.** The first guess was that a newer stage makes boats or shore neglect the older release. A trace of the worst
run showed otherwise. Shore asked for the right boats from the first alarm on, and version 3 asked for none. But only
about one report in four seconds arrived beside the download. Most reports were over three minutes old, so too few of
one group were fresh together, and one held-back boat's was over 20 minutes old.

**State.** Open. It is traced, and no fix has been built. The download has to give way while shore awaits reports for a
recall, and by a bound, so that a captured boat cannot stall deliveries with alarms. That is a change to the transfer,
and needs its races.

**Test.** `verify/known-bugs/cases/verdict`, which is expected to fail.
