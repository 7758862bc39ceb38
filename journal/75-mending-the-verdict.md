# Mending the verdict after its first days on real daemons

## The problem

The verdict of entries 72 to 74 was tuned in a model with a soak of five minutes, boats that had run for an hour, and reports that
take under 40 s. Independent checks on real daemons and the simulated radio left that ground, and found wrong answers. Counts below
are wrong verdicts in 1,000 good and 1,000 sick random stories on seed 1, unless they say otherwise.

## Short soaks

With a soak of 6 s a report held 15 slots of a second each. Reports that came 100 s apart shared none, so a good release waited, and a
sick one with 17 of 17 staged boats down was widened to 90%.

| Option | Why not, or what it gave |
|---|---|
| 180 slots of a second | 180 bytes for each metric, and a report has about 300 in all. Not built |
| A tail of longer slots in each report | An old short window would be compared with a long slot, which holds other weather. Not built |
| Compare any time at which a boat says that it was down | Mends only the plain rule's recall, and no promotion. Not built |
| All slots double as the stage ages | Chosen. The format is unchanged, the grids nest, and a group is cut to its longest slot |

A late fall under a short soak now takes slots of up to 16 s to show. The default soak is unaffected. Shore also draws no more
boats while most staged boats are down, until the stage is overdue, and acts on an extra draw only once it has been wanted for 10 s.
My first form never drew with most boats down. That lost the story in which only a third of the other boats are heard.

## Baselines

A boat that has just started has a baseline of one or two samples. The earlier patch asked for a deeper fall where few boats fell. Now a
report says how long its baseline was measured, and a fall must be 4.5 standard errors of the boat's own noise before it is named, raises
an alarm, or counts for fewer than three boats. A majority needs no such test, since noise fells no majority. Making the boat wait for
more samples was not tried, because it would delay every switch after a start.

A boat that had lost its baseline took another on the release, and looked well. The logbook now knows each release's version and takes
none. Such boats pass no stage, so shore draws others.

## Minorities

Two captured boats could recall a release among twelve. A minority must now be three boats or more.

| Step | 6 boats | 12 boats | 30 boats |
|---|--:|--:|--:|
| The old judge | 290 | 283 | 274 |
| Entry 74's rule | 304 | 237 | 216 |
| Three boats at least, with the changes above | 355 | 303 | 215 |
| Fisher's test at 0.02 in place of 0.002 | 355 | 282 | 196 |
| In its place, 0.125 without two of the fallen | 355 | 287 | 202 |
| Boats are split by their age on the release, and not by stage; half of the fleet is enough | 326 | 269 | not run |
| Both tests, and boats that came late are not counted as young | 331 | 275 | 202 |

The level of 0.02 was needed for 5 of 11 pinned boats that fall to zero beside 11 steady ones. By itself it recalled for 3 of 10 boats that
could not load a release, which an operator expects to retry. My wrong guess was that the test without two boats implied the other.
It does so only for small counts: a storm over 29 of 82 boats, beside a few steady ones, recalled 4 good releases in 300 among 100
boats. With the last row of the table that is 3 in 600.

**Six boats are now worse off than under the old judge:** 331 against 290 here, and 294 against 288 on entry 72's fresh seed. About half of their misses are sicknesses of one or two boats, which look
exactly like captured boats.

## Sick releases that went further than before

| Story | Change |
|---|---|
| A stage passed with 6 of 9 canaries, or without its six sick boats just after shore restarted | Lots pass a stage only once nearly all its boats have soaked, or it is overdue. Among 900 boats a good release takes about 90 s longer, on different seeds |
| Three of nine canaries stayed down, and the release reached all | A doubt that is left open passes a stage only if nearly all its boats are well |
| Four canaries crashed and three scored low, so no single test had enough | The plain rule also applies once most boats are down after a soak |
| `health` could not be started on the release | That is a fault of its own, which recalls once an extra draw shows it too |
| A crash every 15 s was recalled after 200 s | A boat lost the time from its last save to each crash, which halved the crashes' ages. It now adds half the interval |

Two more changes help good releases. Crashes of pinned boats recall only if a boat that is drawn afterwards crashes too. A stage has at most
three extra draws, and a doubt that rests on two boats gets one.

## A recall that took its fallback with it

An independent check saw shore recall a sick release, and one second later the good one before it. While a boat loaded the version that
it reverted to, its report already named that version and still carried the sick one's scores. A report now has blank measurements
unless they were made on the version that it names. A revert also clears the samples and the crash counts, and a score that stays low
after it is left out for up to five minutes. My first form of that last change recalled a good release on 2 seeds of 4: boats that
stepped back in a storm no longer knew that they were down, and seemed to fall within a new soak when they returned.

## A lone canary that was never compared

With two boats and a soak of 6 s, a release that broke `health` took 45 to 65 s to recall, and once over 120 s. We read two causes in the code. The plain rule compares both sides up to the older
side's reports, so it saw no fall while the other boat's last report predated it, and asked for no newer one. And the window of faults grows with the slots, so a boat that had started
just before the stage kept falling out of it. Shore now asks the other boats whenever most staged boats are down, and a boat counts if it ran for the later half of the window.
Those two changes did not shorten the usual run: the test's two recalls took 94 to 130 s before them (24 runs), and 94 to 129 s after (16 runs).
The rest was the 45 s that shore let a report age before it asked again, whatever the soak. With that wait cut to the soak, and to no less than 15 s, they took 73 to 97 s (16 runs).
The run of over 120 s for one recall did not recur before or after, so we have not shown that it is cured.

## What did not help

Seed 1 has 7 sick releases of 1,000 that run on among 900 boats, and 3 that need a human.

| Change | Run on, and need a human | Kept |
|---|---|---|
| The odds for a recall grow after 1,500 s in place of 600 | 8 and 5 | No |
| Half the odds for a recall | 5 and 2 | No. The gain is within chance, and its cost in good releases and against captured boats was not measured |

Among three boats, the rollouts that need a human are nearly all of one kind: one of two canaries is down, or lies, or is never heard.
The rule then holds and alerts. Only taking one boat's word would lower that count.

The judge has more rules than before this work, and not fewer. The deeper fall and the minority of two went, and about eight came.
