# A boat reports measurements, and guesses no weather

## The problem

Each boat ran a CUSUM test against a baseline that rose, fell back and waited out "spells", so that it could tell shore one
bit: has my score fallen? That took 510 lines, and shore then guessed the weather again. The verdict by lots needs numbers,
not that bit.

## What was built

- A new signed kind of stage carries the verdict's plan. The first kind is still verified, and read as a plan with one
  metric and no lots. A test holds the exact bytes that the first release signed.
- A report carries the logbook's slots. It grew from about 110 bytes to about 155 with one metric.
- One bit stays: `is_low`. Shore's list repeats it, which is the only receipt for an alarm that a relay cannot fake.
- Start notices are gone. The plan was to give them a message of their own, but shore no longer counts restarts: the boat
  counts its crashes, in an ordinary report that it sends at once when it keeps restarting.
- What must outlast a restart is one small file, replaced whole, and not entries in the log. The log only grows, shares its
  lane with rollbacks, and would have needed a write every 30 s of a soak.

## What went wrong, and how we knew

The old tests of caps and restarts found all of these. The verdict's own model, with its ideal radio, could not.

| Fault | Seen as | Change | Result |
|---|---|---|---|
| A whole group's reports fell due in one second, at one rate on any radio | 64 boats at 100 kbps took 25 to 30% of the air under a cap of 20% (before: 14%) | Spread and space them by the period that the egress gives their class | 15 to 19% |
| The same, with a sick release | One run in four was never recalled, as stale reports filled the relays | The same | Six of six recalled |
| A staged boat flooded as soon as shore awaited it. We had dropped the old exemption as a rule for one story | 123 boats at 40 kbps, cap 50%: up to 93% | Until it has soaked, a boat floods only alarms and answers to polls | Up to 60% |
| The first sample after a load was a whole window's mean | About 15 false alarms among 123 good boats, each flooded | A change must be larger while the window is part full | Up to 48% (before: 28 to 36%) |
| We raised the room for hurried flooded reports to fit the longest | Twice the reports in each such frame | Keep the room, and let one long report go alone | Not measured apart |
| Watched boats reported while still downloading | 1.7 times the control traffic, for a limit of 1.4 | They wait, unless asked | 1.3 to 1.4, which is still too near the limit (before: 1.1 to 1.2) |
| Shore polled staged boats whose routine reports were waiting behind the transfer, and they flooded their answers | 81 boats with wide carrier sense took 21 to 22% under a cap of 20% (before: 17%) | Such a boat floods no answer, and shore waits three soaks before it asks | Under the cap |
| We also had such a boat hold back its relayed answer | Shore's lists went on repeating, and two other caps broke | Taken back | |
| Behind a relay that drops reports, only the first alarm was flooded, and it showed too little to count | Nine sick boats of twelve were never recalled | Shore asks for boats that have begun to fall | Recalled |
| A baseline of one sample, from a boat that had just started or kept crashing | Two boats "fell" from 0.995 to 0.957 and recalled a good release | Baselines add up over starts. The verdict must also allow for a thin one's noise | No recall after crashes |
| Times were saved every 15 or 30 s | A boat that lasted less never got its turn, and its crashes never aged | Save whenever the uptime has doubled | A restart costs at most half a run |

## What it cost

On the slowest radios there is less room under a cap than there was, because reports are longer. In fleets of three or four,
one dead or lying canary now holds a stage and alerts, where the old rules promoted.
