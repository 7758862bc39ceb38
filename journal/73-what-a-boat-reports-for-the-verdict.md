# What a boat reports for the verdict, and the ways in which a comparison followed the lot

## The problem

The test in entry 72 is fair only if nothing but the release treats the drawn boat differently from its controls. The earlier
study's model had every boat's whole log at shore, on one clock. A real report is late, may be lost, and has about 200 bytes.
Boats have no common clock, and shore forgets every report when it restarts.

## The design

| Question | Options | Chosen, and why |
|---|---|---|
| History | Shore merges reports into a log for each boat; or each report is whole | Each report is whole: 15 slots at a byte each, and a baseline for each stage. That is under 70 bytes for one metric. The judge then has no state, and a loss or a restart costs nothing |
| Baseline | Before the drawn boat switched, as in the study; one for the release; one for each stage | One for each stage, taken when the boat hears of it. Controls cannot know when the drawn boat switches. With one for the release, an uneven storm at signing would blur every later draw. Only the last was built |
| Time | Shore dates reports by their arrival; neighbours share a clock in hellos; shore's signed lists carry its clock | The lists. A report's delay depends on its priority, which depends on the lot, and hellos are not signed |
| Who speaks | Boats that stand out from the scores in their neighbours' hellos, as in the study; boats whose own level has moved by a drop | The latter, which needs nothing from a neighbour. Shore runs the test on reports of any age, calls the result a hunch, and asks the groups where it is high. A hunch never counts against a release |

## What went wrong

Each row was found as recalls of good releases in `driftnet-lab verdicts`, or by a test. I had expected the tuning of constants to
be the work. It was nearly all bias. Figures are for 900 boats.

| Fault | Good releases recalled | Fix |
|---|---|---|
| A boat cleared its faults when it switched, and controls switch later. A control that covered half a window counted, so at the end of a storm it looked better | 15 of 100 random stories | Leave out controls that switched in the window: 6 of 400 |
| One fault weighed 8, so power cuts alone made the product swing as far as a fair bet can | 6 of 400 | Count the square root of the faults, and 0.7 of a drop for the first: 0 of 400 |
| The first fix dated a control's switch by its time on the version, which a crash sets back. So controls that had crashed were left out | 7 of 30 with a tenth of the fleet rebooting each minute | Never clear faults, and leave nobody out. With 0.6 for the first fault: 0 of 40 |
| A control's last slot before its switch was cut short, and the drawn boat's was not | 1 of 30 with a storm in the last stage | End the window at the last whole slot: 0 of 40 |
| Slots were counted back from each report, so the drawn boat's could reach past the end of its controls' | Every time, if a relay hid the controls as a storm began | All slots lie on one grid of shore's clock |

Clearing a boat's series at each load also lost evidence: a turn of the last stage was over before shore could ask about it.
Keeping the slots from before the load, with the square root above and silence as a test of its own, took the sick releases that ran
on from 8 of 400 to 2. Those three were not measured apart.

## The guards against a captured relay

The lab's relay stands before a third of the fleet, in a storm twice as uneven as any random one.

| Guard | Recalls when the relay picks reports |
|---|---|
| A missing toss costs 1 in log odds, and a missing control counts as equal to the drawn boat | 4 of 30. Hidden tosses stayed "fresh", and neutral, for three minutes |
| And a toss that lags the accusers by a minute counts as missing | 1 of 40. But sick releases that ran on rose from 2 of 400 to 5, since 200 groups cannot answer within a minute |
| Only in a storm, which the accusers' own controls show; 30 s of lag; every member must have answered; slots on one grid | 0 of 30, and 0 of 30 when it hides only the fallen controls |

Silence is a fault only on the signed word of two group mates, or of the only one that shore hears. These guards are measured
against two tactics, and not proved against all.

## Asking for less

A sickness on an eighth of the fleet shows only in a run of 100 to 200 tosses. Asking all their boats, 256 at a time, was too slow:
11 of 1,000 sick releases ran on, 9 of that kind. Shore now asks only the drawn boat of a group in which no report shows a change.
With a discount for 1.5% of liars in place of 2%, that gave 5 of 1,000. The two were not measured apart.
