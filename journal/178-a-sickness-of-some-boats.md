# Finding a sickness that strikes only some boats

## The problem

Among 900 boats, 7 to 10 sick releases in 1,000 ran on, where the aim is 5. Nearly all harmed 10 to 17% of the boats, scattered over the fleet.
At the 25% stage that is 25 to 35 sick boats in 225 tosses, which should be ample. Entry 72 blamed the cost of missing reports.

We printed what each kind of toss added to the odds, every 50 s, in four of the lost stories. That showed three other causes.

1. **Controls that had switched spoke for the release.** A quarter of the first stage's controls are drawn at 25%. One that then sickens beside a sound
   drawn boat gives a log factor near -2. In one story 14 such tosses gave -22.6, against +12.9 from the 8 that accused.
2. **Shore could not read an alarm.** An unwatched boat sends its alarm at the end of the slot in which it first scores low. The guess that chooses whom to
   ask took only whole slots, so it saw 6 of 35 sick boats for four minutes. It also took a drawn boat with no score yet to be unchanged, so the end
   of a storm made 441 of 468 tosses look as if they accused, and shore asked at random.
3. **An extra draw used up the controls.** It drew from the groups in doubt alone, so a sick island's tosses had two or three boats each.
   Eight accusing tosses of eight reached odds of only 440, and the rollout waited for a person.

## What was tried

Sick releases that ran on, and those that needed a person. [The patch](178-options.patch) has the options, on top of f5e42a60.

| Change | Stories | 100 boats | 900 boats |
|---|---|--:|--:|
| None | 1,000 of seed 31 | 104, 11 | 10, 2 |
| A. The guess reads a part of a slot | | 106, 11 | 7, 3 |
| B. The long window leaves out controls that have switched | | 85, 14 | 8, 6 |
| None | 2,000 of seed 1 | 190, 17 | 17, 7 |
| A and B, with the guess leaving out the same boats | | 154, 22 | 7, 15 |
| That, staking only 85% on each toss | | 161, 26 | 7, 5 |
| That too, with a bar that grows as the time and not as its square | | 153, 30 | 7, 5 |
| **A and B, and extra draws from the whole stretch of the tour** | | 154, 21 | 7, 6 |
| That, with no short window on lines of over 128 tosses | | not run | 8, 6 |
| That, with a bar of four times the number of tosses | | 167, 25 | 7, 7 |

The row in bold is the decision. It adds no constant. A smaller stake gives as much among 900 boats, but adds one, and among twelve boats 40 stories needed a person, for 30.

## On a fresh seed

`driftnet-lab verdicts --random --seed 53 --boats 3,6,12,30,100,300,900`, played once. The earlier judge is f5e42a60's, and played only the sick stories.

| Boats | 3 | 6 | 12 | 30 | 100 | 300 | 900 |
|---|--:|--:|--:|--:|--:|--:|--:|
| Sick, and ran on | 238 → 238 | 309 → 303 | 281 → 276 | 203 → 203 | 100 → 79 | 36 → 25 | 7 → 2 |
| Sick, and needed a person | 267 → 267 | 117 → 118 | 26 → 25 | 13 → 22 | 15 → 13 | 9 → 6 | 4 → 2 |
| Good, and recalled | 16 | 4 | 1 | 4 | 5 | 2 | 0 |

Seed 47 was played before one last change, and gave 9 → 4 among 900 boats, with no good release recalled. So expect 3 or 4 in 1,000, and not 2.
That change counts a control with no score as unchanged in the guess. Without it, a stage for everyone that came just after a fall made shore ask nobody, which an existing test caught.

## The cost

In the named storm that is twice as uneven as any random one, 4 good releases of 60 are now recalled among 900 boats, where 1 was (seed 47).
**Entry 72 blamed that story's captured relay, wrongly.** With the relay made honest, there are still 4. All came in the last stage, at odds of 1,200 to 1,700, where shore
looks along some 700 tosses. It now hears more of them, so chance has more tries. The last two rows of the table gave 3 and 2 of 60, which is within chance, and were dropped.
Charging every incomplete toss in a storm, even one that accuses, changed nothing.

## Two wrong answers that were mended with it

- **Sound boats were named for crashes on the version before.** Our first cure made a boat forget its faults when it switched. That recalled **72 good releases in 1,000** among 900 boats,
  and none in a fleet of 30: controls switch later, so they forgot later, and looked sounder than the drawn boat. Whatever a boat does at its switch follows the lot.
  So the faults stay in the report, and shore only declines to name a boat for them while its slots reach back to before the switch.
- **A storm could leave a good rollout unfinished.** At the last stage shore asked no boat that had soaked, even if its last report showed it down, and that report may be the storm's.
  Shore now asks such boats.
