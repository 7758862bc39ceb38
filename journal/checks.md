# Every run of the independent checks

## Open findings

[The last section](#ten-runs-on-the-final-code-of-040) has the latest runs, in which needless stops are still open. The findings below were open at ea389e4e. [One section](#the-evidence-on-one-commit) has the runs of that commit and the one before it, and [the next](#twelve-runs-on-f7173dfe) has later ones. In none of those did a forged model or program run, or a revert come late.

| | Finding |
|---|---|
| G | In a small fleet with no holdback, a sickness after the rollout usually only raises an alert. 0.1.0 recalled it. |
| C, D, M | A boat that has just started can stop a sound detector for some seconds, because it cannot know what the detector has. Entry 247 has the causes. |
| AL | A boat that has lost both places takes missed amendments one at a time, so its 20 s wait can end before it has an old rollback, even with informed neighbours in range. |
| I | Status can leave out a boat that loaded a version seconds before its rollback. |
| J | A version can be called healthy at a share that has not all soaked: a fallback just after a rollback, or a stage that doubt has just widened. |
| F, K | Under faults, shore now and then calls a sound boat unhealthy, or shows a report that is minutes old. |
| AF | A corrupt fallback that the fleet has forgotten shows as damaged for three minutes or more. Entry 248 says why. |
| AJ | On an overloaded machine, a refusal without a majority took 13 s, where 12 are promised. |
| A, S, V, AC | Slow rollouts, a missing warning of a wrong base, a brief load of the factory model, and one unexplained kill. These were not seen again, but no fix is confirmed. |

## The first checks

The recorder and [the outside check](../verify/outside-check) were run by someone who wrote none of the fixes, while those
landed. Every run is here, with its failures and the checkers' own false alarms. No seed was used twice. Names such as A1 are those of the known
bugs. The machine was busy: a load of 40 or more on 32 cores.

## Before the fixes

| Commit | Checker | Seed | Radio | Options | Result |
|---|---|--:|---|---|---|
| e21df73 | recorder, as first written | 4101 | links | | Broken: A1, C1, C10, C11, C14 |
| e21df73 | recorder, as first written | 4102 | channel | no faults, 90 s | Broken: C14. A rollback was confirmed 40 ms before its audit entry was saved |
| e21df73 | outside, with its old excuses | 4104 | channel | `rollouts` | All kept |
| e21df73 | recorder | 4105 | links | no faults, 20 s | All kept. `--doctor`: 39 of 39. This is the tests' sample |
| e21df73 | recorder | 4106 | channel | without empty disks | Broken: A1, C14 |
| e21df73 | outside | 4107 | links | `keys` | Broken: A1, A14. With its old excuses it saw neither |

## While the fixes landed

| Commit | Checker | Seed | Radio | Options | Result |
|---|---|--:|---|---|---|
| 4fa058f | outside | 4108 | channel | `captured` | Broken: A1, A14 |
| 4fa058f | recorder | 4109 | links | without empty disks | Broken: A1, C9, C10, C11, C14, C15 |
| 4fa058f | trials | 4201 | links | all 17 | 15 kept. Broken: C11. And with two of three canaries unheard, shore added no boat, against a sentence of the documents. The sentence was corrected, and that trial became two: [see below](#what-changed-in-the-checkers) |
| 804b0a0 | outside | 4111 | links | `keys` | Broken: A1, on boats that had lost both places, with a neighbour in range |
| 804b0a0 | recorder | 4110 | channel | without empty disks | Broken: A1, C1. False alarm: a boat with a corrupt factory model on a read-only disk had no sound model left |
| 804b0a0 | trials | 4202 | channel | the two of doubt, and mixed versions | All kept |
| 804b0a0 | outside | 4113 | links | `captured-rollouts` | All kept |
| 98d47e8 | recorder | 4115 | links | without empty disks | Broken: C1 |
| 98d47e8 | outside | 4116 | channel | `keys` | Broken: A1, as in 4111 |
| 4b74d21 | recorder | 4117 | links | | Broken: C1. False alarms: `stop` on an empty disk, and a number used twice by a shore that had lost both places and met only a boat with an old disk |
| 4b74d21 | recorder | 4118 | channel | | Broken: C1, C14 |
| 4b74d21 | outside | 4119 | links | `forgetting` | All kept |
| 9680495 | outside | 4120 | channel | `captured` | All kept |
| 9680495 | recorder | 4121 | links | | False alarm: a shore that could write to neither place said, truly, that it could not name the signer of its own rollback |
| 9680495 | recorder | 4122 | channel | | Broken: **N1**, new |
| 0a0509b | recorder | 4123 | links | `--deltas 2` | False alarms: that of 4121, and `restore` refused a backup from before the last rollout key, which the runbook forbids |
| 0a0509b | outside | 4124 | channel | `rollouts` | All kept |
| 0a0509b | trials | 4203 | channel | all 18 | All kept |
| 1730b3f | outside | 4125 | links | `capped-light` | All kept |
| 1730b3f | recorder | 4126 | channel | | Broken: **N3**, new. False alarm: a restored shore said, truly, that a delta's bytes had not come back yet |
| bcf49c3 | recorder | 4127 | links | | False alarm: both places were taken while `rollback` waited for a neighbour. It had warned |
| bcf49c3 | outside | 4128 | channel | `keys` | All kept |
| 8217a4f | outside | 4129 | links | `captured` | All kept |
| 8217a4f | recorder | 4130 | channel | `--deltas 2` | Broken: N3 |
| 12b895c | recorder | 4131 | links | | All kept |
| 12b895c | outside | 4132 | channel | `captured-rollouts` | False alarm: a `hold` was refused during an activation, as the documents say |
| 4e8f140 | outside | 4133 | links | `keys` | Broken: **N4**, new. False alarm: a step back began while a model and its base's delta were both corrupt, and ended just after the repair |
| 4e8f140 | recorder | 4134 | channel | | All kept |
| 0f574e2 | recorder | 4135 | links | | False alarm: a revert found its fallback corrupt, ran the factory version, and was on the repaired fallback 0.4 s later |
| 0f574e2 | outside | 4136 | channel | `rollouts` | All kept |
| 0f574e2 | trials | 4204 | links | the 13 short ones | All kept |
| caa86da | outside | 4137 | links | `keys` | All kept |
| caa86da | recorder | 4138 | channel | | All kept |

"All kept" leaves out what no design can avoid, which the recorder counts and shows. A run with a false alarm was not played again. The check was corrected, and the same record was judged again.

## After the fixes

Another independent check, which changed no checker, ran these side by side. The rows of c145a2a follow three later fixes: V1, W3 and W4.

| Commit | Checker | Seed | Radio | Options | Result |
|---|---|--:|---|---|---|
| b394e7c | recorder | 4141 | links | | All kept |
| b394e7c | recorder | 4142 | channel | | Broken: **X2**, new |
| b394e7c | outside | 4143 | links | `keys` | All kept |
| b394e7c | outside | 4144 | channel | `captured-rollouts` | All kept |
| b394e7c | recorder | 4145 | links | `--deltas 2` | All kept |
| b394e7c | recorder | 4146 | channel | | All kept |
| b394e7c | outside | 4147 | links | `capped-light` | All kept |
| b394e7c | outside | 4148 | channel | `rollouts` | All kept |
| b394e7c | recorder, as first written | 4149 | links | | Broken: X2, and K4 five times. False alarms: six exits with 6, each on a failing disk; 19 stations with three amendments for two rotations, one of the root; a corrupt model stopped on a read-only disk, with no `activate_folder` |
| b394e7c | recorder, as first written | 4150 | channel | | Broken: K4 five times. False alarms: ten exits with 6, each on a failing disk; a step back of 3 s while a model and its delta were both corrupt |
| b394e7c | trials | 4205 | channel | all 18 | All kept |
| b394e7c | swarm | 61000000 | both | 600 stories | 599 passed, four of them by the exception for a disk that is stuck in a revert. Broken: **X1**, new, in 61000344 |
| c145a2a | recorder | 4151 | links | | All kept |
| c145a2a | recorder | 4152 | channel | | False alarm, not yet corrected: with both places read-only, the dashboard said, truly, that a pause was in force but synced nowhere. Its status is 409, as for a refusal, and the recorder reads only that |
| c145a2a | outside | 4153 | links | `keys` | All kept |
| c145a2a | outside | 4154 | channel | `rollouts` | All kept |

Two of K4's ten came after the boat had fetched the newer version again. A rollback took it to version 1, for 0.2 s and for 3 s, since the disk that was put back had never loaded the version between.

## The new bugs

- **N1.** A boat that had lost both places, or could write to neither, loaded a rolled-back version with shore in range. A revert did not wait for
  its records to agree, and chose a fallback whose rollback came a tenth of a second later. [Fixed](bugs/N1-revert-at-a-start.md).
- **N2.** `publish` confirmed a release that no boat had heard, and did not say so. Its bytes were lost with shore's `data/` alone. This was found by holding the
  recorder's excuses against what cannot be fixed, and then staged. `publish` now says so. The bytes can still be lost, so keep the model.
- **N3.** After a restart of shore no report is dated, so a late one from a boat's earlier start replaced its newer one. It is the rest of B7, and [is fixed](bugs/B7-late-report.md).
- **N4.** The fix of N1 brought it. At a start the detector may have any version that ever loaded. If an old one proves corrupt or rolled back, and the records take over 3 s to
  agree, a detector that runs a sound, live version is stopped for about 5 s. [Fixed](bugs/N4-a-needless-stop.md).
- **X1.** The fix of D13 brought it. A crowd in which no boat counts a neighbour at its own distance from shore repeats a rollback all at once, and breaks the cap. [Open](bugs/X1-a-whole-crowd-repeats-a-rollback.md).
- **X2.** The rest of B7: after a restart of shore, a report from a boat's earlier start can still replace a newer one until the boat answers a poll. [Open](bugs/X2-two-starts-in-the-wrong-order.md).

## What changed in the checkers

- **Two places.** Each fault of a disk strikes `data/`, `second/` or both. One that strikes only the second place excuses nothing.
- **Fewer excuses.** The outside check's 30 s no longer begin again at a start. Corruption excuses a step back only until the repair. An island's revert is timed under thieves
  and changes of keys too. A sound command that is refused or hangs is a breach. A boat that has lost both places is excused only if it is alone.
- **What the fixes overturned.** A corrupt model may be stopped. SIGTERM may take 35 s in a revert, and still 15 s otherwise. A new root key takes two amendments.
  Exit code 6 is right only while the disks fail, and the order must then be in force.
- **Doubt.** Shore adds boats only if half the stage has answered. So two of five unheard must bring more boats in 330 s, and two of three an alert in 15 minutes.

## A second look

A third independent check, which wrote no fix, began again at d001b2a. Its last rows follow the fixes of what it found.

| Commit | Checker | Seed | Radio | Options | Result |
|---|---|--:|---|---|---|
| d001b2a | recorder | 5001 | links | | All kept |
| d001b2a | recorder | 5002 | channel | | All kept |
| d001b2a | outside | 5003 | links | `keys` | Broken: **Z12** and **Z14**, new. Tracing it showed **Z11** too. False alarms: a corrupt model was stopped at a start, and a stopped detector was stopped again |
| d001b2a | outside | 5004 | channel | `captured-rollouts` | All kept |
| d001b2a | recorder, as first written | 5005 | links | | Broken: K4 six times. False alarms: 13 exits with 6, each on a failing disk |
| d001b2a | recorder | 5006 | channel | `--deltas 2` | Broken: N2. Three releases came within a second, so no boat fetched the first, and shore then lost its data folder. No boat could build the third, and shore raised `bytes_lost`. The recorder does not follow the advice of `publish` to name another base, so the calm's two rollouts never began |
| d001b2a | recorder | 5007 | links | `--deltas 2` | All kept |
| d001b2a | outside | 5008 | channel | `captured` | False alarm: a stage narrower than the last was refused |
| d001b2a | outside | 5009 | links | `forgetting` | All kept |
| d001b2a | recorder, as first written | 5010 | channel | | Broken: K4 and N2, once each. False alarms: eight exits with 6, each on a failing disk; two amendments for one rotation of the root |
| d001b2a | recorder | 5011 | links | | Broken: C1, as in 4152. The dashboard's status for a pause that was synced nowhere was a refusal's |
| d001b2a | recorder | 5012 | channel | | All kept |
| d001b2a | outside | 5013 | links | `rollouts` | All kept |
| d001b2a | outside | 5014 | channel | `capped-light` | All kept |
| d001b2a | outside | 5016 | channel | `keys` | Broken: Z14 |
| d001b2a | trials | 5201 | links | of promises 23, 25, 43 and 46 | All kept. A link carried 0.26 copies on average, and 1.07 at most |
| d001b2a | trials | 5202 | channel | of 23, 25 and 46 | All kept. 0.85 copies, and 1.43 |
| d001b2a | trials | 5203 | links | of 83 | Kept |
| d001b2a | the forecast | 5204, 5206, 5208 | channel | 9 MB, 18 boats, no collisions | Broken: F1, in all three. Once a fifth had arrived, it was too late by up to 42%, 29% and 35% |
| d001b2a | a lost boat | 5205 | links | with a restart of shore; with a release | Kept. The page and the metrics called it out of contact after 923 s and 903 s |
| d001b2a | swarm | 62000000 | both | 300 stories | All passed, some by the exception for a disk that is stuck in a revert |
| d001b2a | the project's own | | | the drill, both examples, Prometheus, the package | All passed |
| 9ece895 | recorder | 5021 | links | | Broken: C1. Shore was killed as it took a `rollout --wait`, which exited 1 and said that it had not confirmed |
| 9ece895 | recorder | 5022 | channel | | All kept |
| 9ece895 | outside | 5023 | links | `keys` | Broken: Z14 |
| 9ece895 | trials | 5207 | links | eight short ones | All kept |
| 097ae38 | recorder | 5031 | links | | All kept |
| 097ae38 | recorder | 5032 | channel | | All kept |
| 097ae38 | outside | 5034 | channel | `rollouts` | All kept |

It also staged faults by hand, on real daemons of d001b2a. [The bugs](bugs) have each under its number.

| Aimed at | What broke | What held |
|---|---|---|
| The second place, and W4 | Z1, Z7, Z8 | A backup has the orders that only the second place held |
| Withdrawals, and B15 | Z3, Z4, Z6; after their fix, Z15 | A number that is used again can be rolled out and recalled |
| Holds, and V1 | Z2, Z10 | A hold while the data folder's syncs fail |
| Notifications | Z5 | |
| The dashboard, B21 and B23 | Z9 | Boats that are stopped or cannot stop are named, though the count of the unhealthy leaves them out |
| Bundles | | An island that missed a rotation takes a rollback. So does a boat with a full disk, and its import can be repeated |
| A12 | Z13 | `stop` took 30 ms during a load of 21 s |
| A24 | | A delta that is wanted again while its removal hangs or fails is fetched again, and status agrees with the disk |
| A25 | | Corrupt models at shore, under a hold and as a fallback. None was still called damaged after 150 s |

The cases of Z1 to Z10, Z12 and Z13 were played again after their fixes, and held.

The outside check was corrected twice, and the records of 5003 and 5008 were judged again. At a start, and before the first load, it allows `stop` for a model that was found corrupt, and a second `stop`.
And a stage may be refused if a wider one was confirmed.

## Fresh stories, around the fixes of U2 and Y2

These were run by the author of those fixes. No story broke the cap, or a promise about what a boat runs, beyond the swarm's stated exceptions.

| Commit | First seed | Stories | Result |
|---|--:|--:|---|
| 76189e2 | 81000000 | 1,500 | 81001022 settled late: [E7](bugs/E7-late-fleets.md) |
| 76189e2, with a draft of the fixes | 81001500 | 750 | 81001777 settled late: [**U4**](bugs/U4-a-wavering-canary.md), new, in shore's verdict |
| The same | 82000000 | 585: of 3,000, those on a channel with a cap or a shared disk | 82002746 settled late: E7 |
| b159ddc | 81003000 | 1,500 | All passed. 81003616 took 1,772 s of its 1,800 |

## A third look

A fourth independent check, which wrote no fix, began at 76189e2. The load was 70 to 240 on 32 cores. From 6007 and 6015 on, the checkers were [the narrowed ones](bugs/F3-excuses.md).

| Commit | Checker | Seed | Radio | Options | Result |
|---|---|--:|---|---|---|
| 76189e2 | recorder | 6001, 6002 | both | | All kept |
| 76189e2 | outside | 6003 | links | `keys` | All kept |
| 76189e2 | outside | 6004 | channel | `captured-rollouts` | All kept |
| 76189e2 | recorder, as first written | 6005 | links | | Broken: K4 five times. False alarms: 15 exits with 6, each on a failing disk; three with 7, each as its station died; two amendments for one rotation of the root |
| 76189e2 | recorder, as first written | 6006 | channel | | Broken: K4 seven times. False alarms: eight exits with 6 and one with 7, likewise |
| 76189e2 | outside | 6007, 6009 | links | `forgetting`, `rollouts` | All kept |
| 76189e2 | outside | 6008, 6010, 6020 | channel | `capped-light`, `captured`, `capped` | All kept |
| 76189e2 | recorder | 6011, 6014 | both | `--deltas 2` | All kept |
| 76189e2 | outside | 6012 | channel | `keys` | Broken: **Z17**, new |
| 76189e2 | recorder | 6015 | links | `--starts` | False alarm: a paused daemon was sent SIGHUP as the shell that had begun the run ended |
| 76189e2 | recorder | 6016, 6017, 6018 | both | `--starts`, the last with `--deltas 2` | All kept |
| 76189e2 | trials | 6201 | links | all | All kept |
| 76189e2 | swarm | 63000000 | both | 500 stories | All passed, five by the exception for a disk that is stuck in a revert |
| e996778 | recorder | 6021, 6022 | both | the first with `--starts` | All kept |
| e996778 | outside | 6023, 6024, 6025 | both | `keys`, `forgetting`, `captured` | All kept |
| e996778 | trials | 6202 | channel | five, with boats of e21df73 | All kept |
| e996778 | trials | 6203 | links | boats of d001b2a | Kept |
| G1 to G4, before they landed | outside | 6026 | channel | `keys` | All kept |
| The same | recorder | 6027 | links | `--starts` | Broken: **Z19**, new |
| 8574369 | outside | 6028, 6030 | channel | `captured-rollouts`, `capped-light` | All kept |
| 8574369 | recorder | 6029 | links | | All kept |
| f7b5d63 | recorder | 6032, 6033 | both | the first with `--starts` | All kept |
| f7b5d63 | trials | 6204 | channel | six of the verdict | All kept |
| 127d202 | outside | 6034, 6037 | both | `rollouts`, `keys` | All kept |
| 127d202 | recorder | 6035 | links | `--starts` | Broken: **Z21** and **Z22**, new |
| 127d202 | recorder | 6036 | channel | | All kept |
| 24f9cc2 | recorder | 6038 | channel | `--starts` | All kept |
| 24f9cc2 | outside | 6039 | links | `keys` | All kept |

Z21 had struck in every run with `--starts`, unseen. No check asks that a station answer while its disk hangs.

| Staged by hand | What broke | What held |
|---|---|---|
| Two neighbours that lose both places, 600 times in the lab | Z16 | No start in 200 at a plain loss of 20% |
| R1, in 15 ways | Three were late, by up to 27 s. G1 mended two, and the third is Z18 | A detector that loads or refuses, and SIGTERM in the wait |
| A14, with 21 sets of corrupt models | Z17. Its first fix brought Z20: with the factory version and the fallback both corrupt, 10 boats in 32 stayed on version 1 | After its second fix, at 24f9cc2, 16 of 16 went straight to the fallback |

**The cases that first showed the bugs** were all played again at 76189e2, and those of the lab at e996778. Those of disks, inputs and promises were played once more at 8574369, and those of shore and the dashboard at f7b5d63.
None had come back. Eight cannot hold as they were written:

| Case | Why | In its ruled form |
|---|---|---|
| A restart after a read-only spell, in the lab | It strikes both places of a boat that is alone: A1 | |
| A reboot during `activate` | Its boat is alone, and so may not move forward | Holds beside a second boat |
| A damaged backup | Its restored shore is alone, and so may not publish | Holds beside a boat |
| A rollback confirmed from the page cache | The second place now takes it | Holds with that place gone |
| A recall's alert, as the audit log moves on | It passes the limit of 1,000 releases | Holds with a limit of 2,000 |
| Three of the cap | Their settings are refused | |

## A fourth look

A fifth independent check, which wrote no fix, began at 795fee7. The load was 60 to 600 on 32 cores.

| Commit | Checker | Seed | Radio | Options | Result |
|---|---|--:|---|---|---|
| 795fee7 | all | 7001 to 7015, 7101 | both | | Spoilt: beside a rig of 1,000 daemons, the machine ran out of process ids. Some died of that, and the rest were ended after two minutes |
| 795fee7 | recorder | 7031, 7033 | links | the second with `--starts` | Broken: **Z24**, new, once in each. The machine stalled, and a start took 4 s and 6 s |
| 795fee7 | recorder | 7032 | channel | | All kept |
| 795fee7 | recorder | 7034 | channel | `--starts` | False alarm: a lone boat heard an island that was cut off with it |
| 795fee7 | recorder, as first written | 7035 | links | | Broken: K4 three times. False alarms: six exits with 6 and four with 8, each on a failing disk |
| 795fee7 | recorder, as first written | 7036 | channel | | Broken: K4 seven times. False alarms: seven exits with 6 and six with 8, likewise; two with 7, each as its station died |
| 795fee7 | trials | 7037 | links | all 23, with no older build | All kept |
| 795fee7 | outside | 7039 | links | `keys` | Broken: Z24, in a start of over 7 s |
| 795fee7 | outside | 7041 | links | `forgetting` | Broken: **Z23**, new. False alarm: a stopped detector was stopped again, before any load |
| 795fee7 | outside | 7042 | channel | `captured-rollouts` | Broken: Z24, in a start of 4 s |
| 795fee7 | outside | 7046 | channel | `by-hand` | Broken: Z23 |
| 795fee7 | outside | 7043, 7045, 7047, 7049, 7051, 7053 | links | `rollouts`, `captured`, `capped`, `captured-rollouts`, `capped-light`, `by-hand` | All kept |
| 795fee7 | outside | 7040, 7044, 7048, 7050, 7052, 7054 | channel | `capped`, `capped-light`, `keys`, `forgetting`, `rollouts`, `captured` | All kept |
| 160a801 | recorder | 7061 | links | `--starts` | All kept |
| 160a801 | recorder | 7062 | channel | `--starts` | False alarm: a boat got back a copy of its empty disk, and so had no model |
| 160a801 | outside | 7063, 7065 | links | `keys`, `forgetting` | False alarms, on five boats: since Z18's second fix, the second place keeps the wait for `stop` when a disk is put back |
| 160a801 | outside | 7064, 7068 | channel | `by-hand`, `captured` | All kept |
| 160a801 | outside | 7066 | channel | `rollouts` | False alarm: an old data folder had a hold, and the second place knew that the crew had ended it |
| 160a801 | recorder | 7071 | links | `--starts` | All kept |
| 160a801 | trials | 7072 | channel | the 17 short ones | All kept |
| 160a801 | outside | 7074, 7075, 7076 | both | `keys` twice, `forgetting` | All kept |

Each false alarm of the project's own two checkers was corrected, and the same record was judged again. None was left.

It also staged faults by hand, on 9 or 12 real boats in a grid. "Far" boats cannot hear shore.

| Commit | Seed | Story | Result |
|---|--:|---|---|
| 795fee7 | 7103, 7106 | A sick release. Its five far canaries' daemons are killed every 3 to 18 s, and in two stories shore restarts too | Broken, four times in four, and **new**: shore went from 40% to 83%, alerted, and had not recalled it after 480 s. Ten of ten staged boats were unhealthy, but the five that only restarted counted as healthy |
| 795fee7 | 7103 | A good release goes straight to 100%. Under a minute later, nine daemons of twelve begin to be killed every 10 to 30 s | Recalled, in both stories: L3, which now names it |
| 795fee7 | 7105 | The same restarts, from before a staged rollout | Not recalled, in both stories. It completed once they ended |
| 795fee7, f320e67 | 7103, 7108 | Far boats restart three times in a good rollout | It completed, and no detector was stopped |
| 795fee7, f320e67 | 7103, 7108 | Four rollbacks, while far boats are killed or lose power every 1 to 18 s | Each model was off in 3 s. In 7108 the restarts then recalled the fallback, which had hardly run: L3 |
| 795fee7, f320e67 | 7103, 7108 | An old or blank `data/`, on an island whose other boats know no better | No rolled-back version was loaded |
| 795fee7 | 7103 | Both places of six far boats are put back at once, five times | The same |
| 795fee7 | 7103, 7104 | Both places are old or blank. For 10 s the boats hear only neighbours that run the rolled-back version | Held on old disks. One blank start in twelve loaded it: V8 |
| f320e67 | 7108 | The same, after V8's fix | Held, in six starts of each kind |

## After the last fix

A sixth independent check, which wrote no fix and changed no checker, began at 5680302. One more fix, at shore, landed while it ran, so it went on at 175651d, **the last commit that changes the program**.
The load was up to 180 on 32 cores. No run was played again to make it pass.

| Commit | Checker | Seed | Radio | Options | Result |
|---|---|--:|---|---|---|
| 175651d | recorder | 7401, 7403, 7405, 7407 | links | the last two with `--starts` | All kept |
| 175651d | recorder | 7402, 7406, 7408 | channel | the last two with `--starts` | All kept |
| 175651d | recorder | 7404 | channel | | Broken: K1. Shore lost both places 8 s after it had published a version and staged it for all. Boats had one of its two chunks, so none could run it. Later releases from another base went through |
| 175651d | outside | 7411 | links | `keys` | Broken: **Z28**, new |
| 175651d | outside | 7413, 7415, 7417 | links | `captured-rollouts`, `forgetting`, `by-hand` | All kept |
| 175651d | outside | 7412, 7414, 7416, 7418 | channel | `capped`, `captured`, `capped-light`, `rollouts` | All kept |
| 5680302 | recorder | 7201, 7231, 7203, 7233 | links | the last two with `--starts` | All kept |
| 5680302 | recorder | 7232, 7204, 7234 | channel | the last two with `--starts` | All kept |
| 5680302 | recorder | 7202 | channel | | Broken: the rest of Z19. An old model was corrupted at shore, and found after every station had cleared its delta away |
| 5680302 | recorder, as first written | 7205 | links | | Broken: K4 five times. False alarms: seven exits with 6 and six with 8, each on a failing disk; 19 stations with three amendments for two rotations, one of the root |
| 5680302 | recorder, as first written | 7206 | channel | | Broken: K4 three times, one of them by a corrupt model on a full disk. K2 once: a hung disk, with no `activate_folder`. False alarms: five exits with 6 and four with 8, each on a failing disk |
| 5680302 | trials | 7207 | links | all 23, with no older build | All kept |
| 5680302 | outside | 7209 | links | `keys` | Broken: **Z27**, new |
| 5680302 | outside | 7215 | links | `captured` | Broken: K1, on a boat. A confirmed rollback was lost with both places of the boat that had signed it |
| 5680302 | outside | 7218 | channel | `keys` | False alarm, not corrected: see below |
| 5680302 | outside | 7211, 7213, 7217, 7219, 7221, 7223 | links | `forgetting`, `rollouts`, `capped`, `captured-rollouts`, `capped-light`, `by-hand` | All kept |
| 5680302 | outside | 7210, 7212, 7214, 7216, 7220, 7222, 7224 | channel | `capped`, `captured-rollouts`, `capped-light`, `by-hand`, `forgetting`, `rollouts`, `captured` | All kept |

In 7218 one frame under a stolen key was noted 6.3 s after its sender had heard of the revocation, and 5 s are allowed. The tap notes a frame when the relay reads it, and the relay was then far behind:
the first frame after a start was noted 5 to 10 s later, and mostly within 2 s at the beginning of the run. The record does not say when a frame was sent, so it cannot be judged again.

The faults that were staged by hand in the fourth look were played too. Seed 7302 is on a channel, and the others are on links.

| Commit | Seed | Story | Result |
|---|--:|---|---|
| both | 7103 | Z25's case: a sick release, whose far canaries are killed every 4 to 18 s | Recalled after 11 and 13 s. That is too soon for Z25's rule to have mattered |
| both | 7103 | The same, and shore restarts | **Broken** on both: not recalled within the limit of 480 s. Shore had gone from 40% to 83%, and was in Z26's four minutes |
| both | 7103 | Copies of that, watched for longer. On 5680302, of the first story too | Recalled after 537 and 536 s. The first story after 13 s |
| 5680302 | 7301 | The canaries are killed every 3 to 8 s | **Broken** in the same way. A copy that was watched for longer was recalled after 511 s |
| 5680302 | 7302 | The first story | Recalled after 13 s |
| 5680302 | 7301 | A good release goes straight to 100%, and then nine daemons of twelve keep being killed | Recalled, in both stories: L3 |
| both | 7301, 7302, 7303 | The same restarts, from before a staged rollout | Not recalled, in four stories. It completed once they ended |
| both | 7301, 7302, 7303 | Far boats restart three times in a good rollout | It completed each time, and no detector was stopped |
| 5680302 | 7301, 7302 | Four rollbacks, while far boats are killed or lose power | Kept in 7302. In 7301 each of the first three was off in 3 s, and the restarts then recalled the fallback: L3 |
| 5680302 | 7301 | The five stories of old and blank disks | No rolled-back version was loaded |

## A fifth look

A seventh independent check, which wrote no fix, began at 75fef84. The load was 45 to 160 on 32 cores. No run was played again to make it pass.

| Commit | Checker | Seed | Radio | Options | Result |
|---|---|--:|---|---|---|
| 75fef84 | recorder | 7501, 7503, 7507 | links | the last two with `--starts`, and 7503 with `--deltas 2` | All kept |
| 75fef84 | recorder | 7502, 7506 | channel | `--starts`; `--deltas 2` | All kept |
| 75fef84 | recorder | 7504 | channel | | Broken: **Z29**, new |
| 75fef84 | recorder, as first written | 7505 | links | | Broken: K4 six times. False alarms: six exits with 6 and seven with 8, each on a failing disk; one with 7, as its station died |
| 75fef84 | outside | 7511, 7513, 7515, 7517, 7519 | links | `capped`, `captured`, `rollouts`, `keys`, `capped-light` | All kept |
| 75fef84 | outside | 7512, 7514, 7518, 7520 | channel | `captured-rollouts`, `forgetting`, `keys` twice | All kept |
| 75fef84 | outside | 7516 | channel | `by-hand` | Broken: **Z30**, new |
| 75fef84 | recorder, with any file that was just written scribbled on, cut short or removed | 7531, 7534 | both | `--deltas 2`, and 7534 with `--starts` | All kept |
| 75fef84 | the same | 7532, 7533 | both | 7533 with `--starts` | Three boats did not catch up, and a rollout waited for them. Each had a corrupt note of a hold, and so held for 12 hours, as the documents say |
| b950c7c | recorder | 7542, 7543 | both | the first with `--starts` | All kept |
| b950c7c | outside | 7544, 7545, 7546, 7548 | both | `captured`, `forgetting`, `capped-light`, `keys` | All kept |
| b950c7c | outside | 7541 | links | `keys` | False alarm, 290 times: the tap did not know the new summary of the rollbacks, which is gossip. It noted no kinds, so this is inferred: 7547 and 7548, whose tap knew it, had none |
| b950c7c | outside | 7547 | links | `keys` | False alarm: a stopped detector was stopped again at a start, 20 s after a rollback that came before any load |
| 97a0831 | recorder | 7552, 7553, 7560 | both | the first two with `--starts` | All kept |
| 97a0831 | outside | 7551, 7555, 7557 | links | `keys`, `rollouts`, `capped-light` | All kept |
| 97a0831 | outside | 7554, 7556, 7558, 7562 | channel | `capped`, `forgetting`, `captured-rollouts`, `keys` | All kept |
| 97a0831 | Z32's case | 7563 | links | three boats with both places empty, after a rotation and a revocation | Kept |

The outside check was corrected three times.

- **Its tap** dates a frame by the kernel's stamp, which on loopback is the time of sending. That is the false alarm of 7218, and the 5 s stand. It holds from 7518 on.
- **A summary** counts as gossip, and its signature is checked as a record's is.
- **The wait for `stop`** runs on through a restart for a rollback that came after a `stop` and before a load, as the documents say. The record of 7547 was judged again, and passed.

It also staged stories on three to nine real boats of 75fef84, aimed at the promises that random runs reach least. In most, stations were killed, paused or switched off meanwhile.

| Promises | Seed | Story | Result |
|---|--:|---|---|
| 21, 88, 89 | 7521, 7522 | Gates at 3% and 25%, while shore fails every few seconds; then a sick release at a gate | Kept |
| 34, 35 | 7521, 7522 | Three retries for a boat that is away and loses power; a rollback beats a fourth | Kept |
| 48, 49, 54 | 7521, 7522 | A boat misses 106 releases and 36 rollbacks | Kept |
| 71 to 73 | 7521, 7522 | Releases that were signed offline, and imports that are cut short | Kept |
| 81 | 7521, 7522 | A new shore in the middle of a sick rollout, and of a good one | Kept |
| 110, 113 | 7521, 7522 | A boat misses five rotations and a revocation, and two are enrolled at sea | Kept |
| 110 | 7521 | Three commands at once on the fleet's folder, 30 times, and half of them killed | Kept |
| 63, 79, 89 | 7521, 7523 | Publishes, backups and promotions at once | Kept. The story raised two false alarms. `publish --out` reserves no number, but a station refuses the second bundle. And a `promote` before the first stage signs that one |
| 57, 79 | 7523 | Eight commands write to a stick that loses power, 14 times each | Kept |
| 74, 113 | 7523, 7524 | Every canary is revoked in its soak, and two boats are enrolled | Kept |
| 84, 101 | 7522, 7525 | Two shores, and the leader dies in a sick rollout | Kept. The other recalled it after 145 and 140 s |
| 84, 101 | 7523, 7524 | Two shores that are out of touch stage one version, and then meet | Kept |
| 51, 102, 104, 106, 123 | 7522, 7525 | Old tokens, foreign hosts, a silent gpsd, and both routes down while shore keeps dying | Kept |
| 34, 43, 119 | 7523 | Eight daemons of nine run out of file descriptors | Broken: **Z31**, new. None crashed, or called a model corrupt. Those that could run no command kept a rolled-back model, and shore was told: K2 |
| 7, 101 | 7524, 7525 | A cloned boat, with both places empty | Broken: **Z32**, new. It never started |
| 101 | 7526, 7527 | A cloned boat, as it was enrolled | Kept. The alert took 12 and 23 s |

Four plays were spoilt by slips in their stories. On 7521, two gave a command to a shore that was still starting. On 7521 and 7522, the clone had no data folder.

## The frozen program

The same check then ran the whole set on the release build of fa4ac07. The load was 20 to 110 on 32 cores. No run was played again, and no checker was changed.

| Checker | Seed | Radio | Options | Result |
|---|--:|---|---|---|
| recorder | 7601, 7603, 7605, 7607 | links | 7603 and 7607 with `--starts`, 7605 with `--deltas 2` | All kept |
| recorder | 7602, 7604, 7606, 7608 | channel | 7604 and 7608 with `--starts`, 7606 with `--deltas 2` | All kept |
| trials | 7609 | links | all 23, with boats of 75fef84 as the older build | All kept |
| outside | 7611, 7613, 7615, 7617, 7619, 7621, 7623, 7625 | links | `capped`, `captured`, `forgetting`, `rollouts`, `by-hand`, `captured-rollouts`, `keys`, `capped-light` | All kept |
| outside | 7612, 7614, 7616, 7618, 7620, 7622, 7624 | channel | `capped`, `captured-rollouts`, `keys`, `capped-light`, `captured`, `forgetting`, `rollouts` | All kept |
| outside | 7626 | channel | `by-hand` | **Failed** once: a detector was stopped though its boat had a sound fallback. See below |
| recorder, as first written | 7629 | links | | Broken: K4 six times. False alarms: nine exits with 6 and five with 8, each on a failing disk; one with 7, as its station died; 19 stations with two amendments for one rotation of the root |
| recorder, as first written | 7630 | channel | | Broken: K4 seven times, and K2 once, on a hung disk. False alarms: six exits with 6, four with 8 and two with 7, likewise; 19 stations with three amendments for two rotations, one of the root |
| seven of the stories | 7631 | links | both places empty, no file descriptors, missed keys, 106 missed releases, two shores, a new shore, a clone | All kept. Z31 and Z32 did not come back. Daemons that could run no command still kept a rolled-back model until they could: K2 |

Each run of the recorder also met what no design can avoid, and counted it: a shore that lost both places in five runs, and a boat that lost both and was alone in four.

In 7626 a boat heard the rollback of its running version 14 s after a start, and just after its first load. It was not yet sure of its records, so its fallback waited.
`stop` came after 3.4 s, and the fallback ran after 7 s. That is [the cost of V13's fix](bugs/V13-a-pressed-boat-does-not-ask-shore.md), as [the promises](../docs/promises.md) now give it, and it breaks none on the list.
The outside check allows such a `stop` only before a first load. It was left so, since allowing more would make it less strict.

Three original seeds were then played again on that program. Trial 7103 (Z25) was recalled after 305 s, against a limit of 480. Seed 7209 (Z27) kept all. Seed 7411 (Z28) had its model in 4 s, but
**failed** on a `stop` that was repeated after a kill.

## A sixth look

An eighth independent check, which wrote no fix, began at 1e99b45, whose program is that of fa4ac07. The load was 45 to 100 on 32 cores. No run was played again to make it pass, and no checker was changed.
The letters are [the outside check's false alarms](#the-outside-checks-false-alarms).

| Checker | Seed | Radio | Options | Result |
|---|--:|---|---|---|
| recorder | 7504 | channel | Z29's seed | All kept |
| outside | 7516 | channel | `by-hand`, Z30's seed | Z30 did not come back. **Failed** twice: a and b |
| outside | 7411 | links | `keys`, for a record of b | Broken: **Z33**, new |
| recorder | 7701, 7703, 7704 | both | the last two with `--starts` | All kept |
| recorder | 7702 | channel | | Broken: the rest of Z19. A model was corrupted at shore before it had parity |
| recorder, as first written | 7705 | links | | Broken: K4 twice, and K2 twice. False alarms: 18 exits with 6, 7 or 8, each on a failing disk; 19 stations' counts of amendments |
| recorder, as first written | 7706 | channel | | Broken: K4 once. False alarms: 11 such exits, and those counts |
| trials | 7707 | links | all 23, with no older build | All kept |
| outside | 7709, 7711, 7713, 7715, 7719, 7721, 7723 | links | `keys`, `forgetting`, `rollouts`, `captured`, `captured-rollouts`, `capped-light`, `by-hand` | All kept |
| outside | 7710, 7712, 7714, 7716, 7722, 7724 | channel | `capped`, `captured-rollouts`, `capped-light`, `by-hand`, `rollouts`, `captured` | All kept |
| outside | 7717 | links | `capped` | **Failed**: d |
| outside | 7718 | channel | `keys` | **Failed**: c |
| outside | 7720 | channel | `forgetting` | Broken: **Z35**, new |
| outside | 7751, 7752, 7754, 7757 | both | `forgetting` for 7752, and otherwise `keys` | All kept |
| outside | 7753 | links | `by-hand` | **Failed**: e, on a case of K4 |
| outside | 7755, 7756 | both | `forgetting`, `by-hand` | **Failed**: b, and a |
| outside | 7758, 7759 | both | `forgetting`, `captured` | **Failed**: one daemon in each ended by SIGHUP, at the second when the shell that had begun both closed |
| recorder, on nine boats | 7733 to 7737, 7761 | both | with some of: late and repeated datagrams; each place failing in its own way; more faults at shore; more rollbacks | All kept |
| the same | 7738 | channel | | Broken: **Z36**, new |
| the same | 7762 | channel | `--deltas 2` | Broken: **Z37**, new |

It also staged stories on three to nine real boats. Seed 7742 is on a channel, and the others are on links.

| Promises | Seed | Story | Result |
|---|--:|---|---|
| 65, 89 | 7731 | Sixteen rollbacks, by all four ways, at a start with nobody in range. Most on a full, hung or blank disk, and each with a power cut to follow | Kept |
| 42, 50 | 7731 | Each small file of a boat is removed, emptied or overwritten, under a hold | No hold or rollback was lost. The story failed, since its 68 restarts recalled the version that had hardly run: L3 |
| 42, 58, 100 | 7731 | The same at shore, in a paused rollout | Kept. The story failed by a slip: it awaited word of a rollback that was given at shore |
| 43 | 7731 | Reads fail on one kind of file at a time, at shore and on boats in a revert | Kept |
| 60, 72, 79 | 7731 | `publish`, `backup` and `export` are killed or frozen | Kept |
| 36, 41, 106 | 7731 | Detectors can neither load nor stop, while their daemons are killed | Kept |
| 5, 12 | 7742, 7743 | Both places go back to a copy that was taken in a revert, with shore in range | Broken: **Z33**. Of 12 starts, 7 and 10 loaded a rolled-back version |
| 5, 12 | 7745 | The same, with copies that were taken in a `check`, a load or a hold | Kept |
| 103, 104 | 7743 | Shore's queue is harmed while the webhook is down | Broken if it is gone: **Z34**, new |
| 58, 88, 99, 106 | 7745 | One of shore's places is put back; a boat is stopped, and shore's data folder is blank | Kept |
| 13 | 7745 | A daemon starts into a revert without its identity, config, records, charter or models | Kept |
| 15, 26 | 7747, 7749 | A model is corrupted before `recover`. In 7749 its delta is gone too | Kept. Neither staged Z35 |
| 104 | 7749 | A rollback is given again after a rotation | Broken: Z36 |

It went on while the fixes landed.

| Commit | Checker | Seed | Radio | Options | Result |
|---|---|--:|---|---|---|
| d7884d4 | recorder | 7771 | links | `--starts` | Broken: Z36 and K1. A second rollback of one version exited 6 on two read-only disks, was lost, and came back from the boats with no name |
| d7884d4 | recorder | 7772, 7779, 7782 | both | `--starts`; `--deltas 2`; none | All kept |
| d7884d4 | outside | 7773 to 7778, 7781 | both | `keys`, `capped`, `forgetting`, `by-hand`, `captured-rollouts`, `rollouts`, `capped-light` | All kept |
| d7884d4 | outside | 7780 | channel | `keys` | **Failed**: c |
| 1c29ab3 | the stories of Z33, Z34 and Z36 | 7742, 7743, 7749 | both | | Kept. None of 24 starts loaded a rolled-back version |
| 1c29ab3 | recorder | 7786 | channel | `--starts` | All kept |
| 1c29ab3 | outside | 7785 | links | `by-hand` | All kept |
| 1c29ab3 | outside | 7783, 7784, 7787, 7788 | both | `keys` twice, `forgetting`, `by-hand` | **Failed** once each: f, c, c and a |

### The recorder, and exit 6

Since V24's fix a rollback exits 6 if only a second place has it, and the data folder has not noted that place. The recorder would flag that, but its random faults always leave shore the time for the note. So its demand is right for all that it stages, and stands.
A new trial stages the rest: `a_confirmed_rollback_outlasts_a_medium_that_is_missing_again`. On seed 7741 it is broken by fde6fbc, and kept by 1e99b45, which exits 6.

### The outside check's false alarms

In eight cases it demands more than [the list](../verify/promises.md) does. The system is right in each. The check was left as it is, since to allow them would make it less strict.

- **a.** A rollback comes in a boat's first 20 s, but after its first load. `stop` comes after 3 s, and the fallback within 8 s more. The detector had the rolled-back version, and the revert is in time. That is V13's cost.
- **b.** A daemon is killed some 10 ms after its detector has stopped, and before it learns that. The next start runs `stop` again, as it must. The check takes the first for finished.
- **c.** A daemon is killed in a revert, and a place is put back then or later. By the note that is left, the detector may still have a rolled-back version, and the time for `stop` is past. The check does not follow a revert's note from one disk to another.
- **d.** A model is corrupted while the daemon is down, and two starts in a row wait for their records to agree. The first reading finds it after 32 s, and it is repaired before it is loaded. The check counts 30 s from the corruption, and the promise from its finding.
- **e.** A chunk of a delta is corrupted, and then its model. A start logs `delivered` without reading the chunk, and the check takes that for a repair. So it expects `recover` to rebuild a model that needs the air.
- **f.** A rotation comes before a first load, and `stop` follows 20 s later, as it should. It names a version whose rollback the boat has not logged, and the check expects none. That it knew of it from a summary is inferred.
- **g.** No sound model is left, and the one that the detector had is corrupt. `stop` is repeated after 20 s. The check allows that only for a version that is rolled back.
- **h.** Since [A13's last fix](bugs/A13-doubt-without-its-cause.md), a rotation keeps no stage of a rolled-back release. The check still looks for that stage, which can have no effect.

## The last fixes

The same check then ran the whole set on the release build of 2d141fc. The load was 40 to 130 on 32 cores. No run was played again, and no checker was changed.

| Checker | Seed | Radio | Options | Result |
|---|--:|---|---|---|
| recorder | 7801, 7803, 7805, 7807 | links | 7803 and 7807 with `--starts`, 7805 with `--deltas 2` | All kept |
| recorder | 7802, 7808 | channel | 7808 with `--starts` | All kept |
| recorder | 7804 | channel | `--starts` | Broken: **Z39**, new |
| recorder | 7806 | channel | `--deltas 2` | **Failed** by a false alarm. Shore lost its power 30 ms into a `rollout --wait`, which it had saved and not yet confirmed. That exited 7, as the reference says, and the recorder took it for a wait that had given up |
| trials | 7809 | links | all 24, with boats of 1e99b45 as the older build | All kept |
| outside | 7811, 7817, 7819, 7821, 7825 | links | `capped`, `rollouts`, `by-hand`, `captured-rollouts`, `capped-light` | All kept |
| outside | 7812, 7814, 7820, 7822, 7824, 7826 | channel | `capped`, `captured-rollouts`, `captured`, `forgetting`, `rollouts`, `by-hand` | All kept |
| outside | 7815 | links | `forgetting` | Broken: **Z38**, new. A false `disk_error` in shore's log |
| outside | 7813, 7816 | both | `captured`, `keys` | **Failed** once each: c |
| outside | 7818 | channel | `capped-light` | **Failed** once: g |
| outside | 7823 | links | `keys` | **Failed**: h, for one version on every station |
| recorder, as first written | 7829 | links | | Broken: K4 six times, and K2 once. False alarms: 12 exits with 6, 7 or 8, each on a failing disk; 19 stations' counts of amendments |
| recorder, as first written | 7830 | channel | | Broken: K4 three times. False alarms: 13 such exits |
| the stories of Z33, Z34 and Z36 | 7831 | links | | Kept |
| Z39's story | 7831, 7833 | links | the second on 1e99b45 | Broken on both |

Each run of the recorder also met what no design can avoid, and counted it: a shore that lost both places in six runs, and a boat that lost both and was alone in seven.

## The last program

V52 and Z38 were then fixed, and the whole set ran again on the release build of 83743a9. The load was 25 to 190 on 32 cores. No run was played again, and no checker was changed.

| Checker | Seed | Radio | Options | Result |
|---|--:|---|---|---|
| recorder | 7901, 7903, 7905, 7907 | links | 7903 and 7907 with `--starts`, 7905 with `--deltas 2` | All kept |
| recorder | 7902, 7904, 7906, 7908 | channel | 7904 and 7908 with `--starts`, 7906 with `--deltas 2` | All kept |
| trials | 7909 | links | all 24, with boats of 1e99b45 as the older build | All kept |
| outside | 7911, 7913, 7915, 7917, 7919, 7921, 7925 | links | `capped`, `captured`, `forgetting`, `rollouts`, `by-hand`, `captured-rollouts`, `capped-light` | All kept |
| outside | 7912, 7914, 7918, 7920, 7922, 7924, 7926 | channel | `capped`, `captured-rollouts`, `capped-light`, `captured`, `forgetting`, `rollouts`, `by-hand` | All kept |
| outside | 7916, 7923 | both | `keys` | **Failed**: [h](#the-outside-checks-false-alarms), and nothing else. Each missing stage was of a version that all 31 stations had as rolled back. So `keys` now fails on most seeds |
| outside | 7720 | channel | `forgetting`, Z35's seed | All kept |
| recorder, as first written | 7929 | links | | Broken: K4 twice, and K2 once. False alarms: 20 exits with 6, 7 or 8, each on a failing disk |
| recorder, as first written | 7930 | channel | | Broken: K4 seven times. False alarms: 15 such exits; 19 stations' counts of amendments; and one `stop`, see below |

In 7930 a boat lost its power some 40 ms after a version had passed `check`. That model was corrupted just after the next start, and the boat stopped its sound detector for 5 s.
The documents allow `stop` for a corrupt model that the detector may have, and that recorder does not. That the swap had begun is inferred from the times.

Each run of the recorder also met what no design can avoid, and counted it: a shore that lost both places in seven runs, and a boat that lost both and was alone in five.

## One checker, and the verdict by lots

These runs are of [the merged check](103-one-outside-check.md), by someone who wrote none of the product. Odd seeds are on `links`, and even seeds on `channel`. No seed was played twice.
The machine's load was 80 to 350 on 32 cores. In every run the median daemon waited 0.02 s of each second for a core or less, so none of these failures is from starvation.
A *preview* is a build of the new verdict from before it was merged, whose commit was not noted.

| Seed | Work | Build | Result |
|---|---|---|---|
| 9001 to 9004 | four kinds | preview | The checker itself failed, or was stopped. No record |
| 9005, 9009 | `disks`, no faults | preview | Kept. 9009 is the sample of the check's own tests |
| 9006 | `starts`, 100 s | preview | Kept |
| 9007 | `keys`, 18 boats, 80 s | preview | Kept, but for summaries under the stolen key, which that build still sent by design |
| 9008 | `weather`, 60 s | preview | **Broken:** a sick release was widened to 90% and not recalled, and a good one stalled (A) |
| 9010 | `captured` | ddebafa3 | **Failed:** shore's view of one boat was 158 s old, and said so. The check was wrong |
| 9011 | `starts` | ddebafa3 | Kept |
| 9013 | 17 trials | ddebafa3 | 14 kept. **Broken:** the 5 s start, which was not yet built. One failed and one showed nothing, by the check's own fault |
| 9015 | `keys` | ddebafa3 | **Broken:** a needless stop (C) |
| 9016 | `forgetting` | ddebafa3 | Kept |
| 9018 | `eager` | ddebafa3 | **Broken:** a false all-clear (B), and two loads of a rolled-back model at boot, as expected of such a detector |
| 9019 | 8 trials | preview | Six kept. Two asked for a larger holdback than is allowed |
| 9021 | those two, with 20% | preview | One kept. **Broken:** a fall that spared the held-back boats was not recalled in 330 s |
| 9022 | `rollouts` | preview | **Failed** twice, where the check was wrong: crashes counted as faults, and a limit of 120 s |
| 9023 | `disks` | preview | **Broken:** a false all-clear (B) |
| 9024 | `weather` | preview | **Broken:** a good release stalled (A). Stopped by hand after that, with no record |
| 9025 | `rollouts` | 4bb6a016 | **Failed:** the limit of 120 s |
| 9026 | `starts` | 4bb6a016 | Kept |
| 9027 | `weather` | 4bb6a016 | **Broken:** a good release stalled (A). Also the limit of 120 s, and a model that the check corrupted under a dying command |
| 9029 | 10 trials | 4bb6a016 | Nine kept, the holdback's among them. The trial of clocks failed, because it did not allow for turns |
| 9030 | `step-back` | 92b398e9 | **Broken:** a good release stalled, with no storm (A) |
| 9031 | `far-behind` | 92b398e9 | **Broken:** a needless stop (D) |
| 9032 | 3 trials | 9073cfeb | Kept: clocks, the 5 s start, and the list of boats that have not reverted |
| 9034 | `disks` | 9073cfeb | **Broken:** a good version was recalled (E) |
| 9035 | `starts` | 9073cfeb | **Failed:** shore kept the delta of an old live version. Whether the check or shore is wrong is not settled |
| 9036 | `by-hand` | 9073cfeb | **Broken:** sound boats were called unhealthy (F). Also a false alarm: a command that had answered 17 s before a kill was taken to outlive it, probably because its process number was reused |

- **A. A good release stalls where reports are slow.** A false shore swallows the reports of the far half, which then arrive about 100 s apart. With a soak of 10 s, all nine canaries soak well, and the verdict
  stays at "their scores do not rule out a drop" beyond the 240 s that the old verdict met. The likely cause, which is not confirmed, is that a report then holds 15 s of scores, so group mates' scores seldom overlap.
- **B. Status dropped a boat that still ran a rolled-back version,** when the boat reported that its model was not known and a newer version was staged. 2faccf52 mends that.
- **C. A sound model was stopped for 0.2 s,** one second after news of a rotation, on a boat whose second place alone had been put back.
- **D. `stop` named a rolled-back version that was older than the fallback,** after a failed load on a full disk. The detector had no model at the time.
- **E. The recall of a sick release also recalled its good fallback.** One second after the canaries had reverted, shore held the sick version's scores of 0.5 against the version that they had returned to. No fault had struck for 300 s.
- **F. Status called 23 of 28 boats unhealthy,** in a fleet with no `health` command. Seven refused the version. The others had not failed or crashed since the stage.

A and C to F were open when this was written. `capped`, `capped-light` and `captured-rollouts` have not been run since the merge.

## After the verdict's last fixes

The check was then repeated on fresh seeds, independently of the work on the product and on the check. No seed was played twice, and the check was not changed for these runs.
All four builds are of the dev profile. The machine's load reached 289 on 32 cores, but in every run the median daemon waited 0.02 s of each second for a core or less.
420a6c11 is the first build with the fix for E. The two later builds change when shore asks for reports, the plain rule's window of faults, and how news spreads under a cap.

| Seed | Work | Build | Result |
|---|---|---|---|
| 9101 | `weather` | e21b9540 | **Broken:** a good release had not completed 240 s after the faults ended (A) |
| 9102 | `step-back` | e21b9540 | **Broken:** a good release had reached 100% after 240 s, but had not soaked (A) |
| 9103 | `by-hand` | e21b9540 | **Broken:** 22 of the 33 times that shore called a boat unhealthy, the boat was sound (F) |
| 9104 | `capped-light` | e21b9540 | **Broken:** F, 5 times of 27, and an old view of one boat (K) |
| 9105 | `rollouts` | 420a6c11 | Kept |
| 9106, 9110 | `disks` | 420a6c11 | Both kept |
| 9107 | `starts` | 420a6c11 | **Broken:** a needless stop (like C and D), I twice, and J three times |
| 9108 | `keys` | 420a6c11 | **Broken:** F, 16 times of 48, and I once |
| 9109 | the 15 trials of stages and verdicts | 420a6c11 | 13 kept. **Broken:** G and H |
| 9111 | `weather` | 420a6c11 | Kept |
| 9113 | `starts` | 3cc48552 | **Broken:** a needless stop (like D) |
| 9115 | the trials of G and H | 3cc48552 | **Broken:** G and H again |
| 9117 | `starts` | 1ca9c822 | **Failed:** one stop, which may have been right (L) |

So 4 of the 12 random runs kept every promise. In none of the 12 did a forged model run, or a rolled-back one without an excuse. Shore recalled no good release, and every sick release that was waited out was recalled.
An earlier study's 34 cases of known bugs held on each of the four builds. Its case in which restarts got a good release recalled held on the first two, and was not run on the others.

### The earlier findings

| Finding | State |
|---|---|
| A, a good release stalls | **Open, but milder.** In 9101 and 9102 the rollouts were slow, and not stuck: with a soak of 6 s, a stage took 92 to 99 s in 9102. `rollouts` and `weather` on 420a6c11 were kept, which is too few to call it mended. `step-back` was not run again. |
| B, a false all-clear | **Not seen again** in that form. I is a smaller relative. |
| C and D, needless stops | **Open.** Two more were seen, each on a boat that started while both its places hung, and then heard of a rollback. In 9107 a sound model was off for 1 s. In 9113 the detector had no model at the time. |
| E, a good fallback is recalled | **Fixed** by 84097abb, which has tests of its own. It was not seen in the eight random runs since. It had shown only once, so those runs prove little. |
| F, sound boats are called unhealthy | **Open.** It showed in all three runs whose boats have no `health` command. In one verdict of 9103, all 12 boats that were wrongly named had last been killed before they loaded the version. From reading the code, the likely cause is that the window of faults reaches back past the load. No recall followed from it. |

The delta that shore kept in 9035 was of a live version that shore had lost, and could not build again. The code keeps such a delta on purpose (`needed_again`), so the check is probably wrong there. The check has not been changed.

### New findings

All of these are open.

- **G. A sickness that shows after the rollout is not recalled.** In a fleet of twelve, the six boats of the first stage fell from 0.9 to 0.5, and the other six stayed well. Shore alerted after 80 s, but had not recalled the version after 330 s.
  The old verdict kept this trial in 9013, so this is a step back. The manual now lists it as a limit, and the trial still fails.
- **H. A storm can leave a good rollout unfinished.** Every score of 18 boats fell just after the first stage, and shore widened to 100% during the storm. Shore recalled nothing. But 480 s after the scores had returned, it still
  said that they "do not rule out a drop", with an alert. The operator must promote by hand. This trial was kept in 9029, and has since failed on both of its seeds.
- **I. Status can briefly leave out a boat that runs a rolled-back version.** Each time, the boat had loaded the version at most 3 s before its rollback. In 9108 the gap lasted under a second, while status listed 27 other boats.
- **J. A stage can be healthy before each of its boats has soaked.** One stage passed without one of its five canaries, which was the pinned one, and another without one of the six boats that it added. That fits the manual's "nearly all",
  but not promise 86 or the check. Also, two seconds after a rollback, the fallback was called healthy at 100% though five of 18 boats had never run it. Nothing was signed on that verdict.
- **K. Under the cap, shore showed a boat on its old version for over 225 s.** The report that shore had was at least 55 s old when it arrived, so "heard 172 s ago" made it look newer than the change. A false shore was swallowing reports in that run.
- **L. A detector was without a model for 0.1 s after a pause of 21 s.** The boat was frozen as it reverted from version 4 to 3, and woke to hear that 3 was rolled back too. Version 4 was still loaded, so the stop was probably right.
  The check looks only at the version that `stop` names, and does not excuse it.

`capped`, `captured-rollouts` and the trials of the air, of boats and of keys were not run this time. On the last build, 1ca9c822, only 9117 and the 34 cases were run.

## Several shores, tracks and fitting

An independent check listed what the new parts promise, as promises 135 to 176, and added three kinds of run: `shores`, `tracks` and `shores-and-tracks`.
They have checks of their own, because the older checks assume one shore and one line of versions throughout. Each shore has a network namespace and a real etcd member.
Loopback addresses would have been simpler, but there every connection leaves from 127.0.0.1, so one shore cannot be cut from the others by its address.

The transfer, the routing of reports and the storage of chunks were being rewritten meanwhile, so the older kinds were played too. Odd seeds are on `links`, and even seeds on `channel`.
A seed was played twice only to try a fix, and no older check or trial was changed. All builds are of the dev profile.
The load reached 415 on 32 cores, but in every judged run the median daemon waited 0.06 s of each second for a core or less.

| Seed | Work | Build | Result |
|---|---|---|---|
| 9201 | the trials of G and H | 91db7095 | H's was kept. **Broken:** G again |
| 9202 | `by-hand` | 91db7095 | Kept |
| 9203 | `shores-and-tracks`, 120 s | a preview of tracks | **The check failed** at its last step, and its shores could not reach the webhook. The rest of the record showed one stop (M), and a long wait (N) |
| 9204 | `tracks` | 1ac9d7e4 | Stopped by hand, because the check would have failed in the same way. No record |
| 9205, 9206 | `shores`, `tracks` | 1ac9d7e4 | Both kept. The check of notifications crashed on a wrong key, so it was mended and the saved records were judged again |
| 9208 | `shores-and-tracks` | d4bc3ccb | Stopped by hand, because the check gave etcd the options of an older unit. No record. It now reads them from the unit |
| 9207, 9212 | `rollouts`, `disks` | d4bc3ccb | Both kept |
| 9210 | `shores-and-tracks` | d4bc3ccb | **Broken:** no shore took a release for 240 s (O). The run ended there, and the rest was not judged |
| 9211 | `shores-and-tracks` | 3b3201c1 | Kept, with one stop excused (M). This is the sample of the new checks' own tests |
| 9213 | `by-hand` | 3b3201c1 | Kept |
| 9214 | `shores-and-tracks` | e3aeb2cf | Kept, with one stop excused (M) |
| 9215 | `starts` | e3aeb2cf | Kept |
| 9216 | `captured` | e3aeb2cf | **Broken** twice: a boat loaded the factory model just before it rebuilt a newer one (V) |
| 9217, 9218 | two trials of the transfer; H's trial | e3aeb2cf | All kept |
| 9223 | O's story, scripted | e3aeb2cf | Showed nothing, since the delta survived. The gateway had been left running |
| 9225 | O's story, with the gateway off | e3aeb2cf, d5d1c079 | **Broken** on the first build, and kept on the second |
| 9210 again, 9219 | `shores-and-tracks` | d5d1c079 | Both kept, with one and four stops excused (M) |
| 9221 | `disks` | d5d1c079 | **Broken:** status left out a boat that had loaded a version 6 s before its rollback, and reverted 0.2 s later (like I). Also a stop that named version 4 while the detector had 5. Both were rolled back, so that stop was right (like L) |
| 9220, 9222 | `rollouts`, `tracks` | d5d1c079 | Both kept, the second with one stop excused (M) |
| 9226, 9227 | `disks`, `tracks` | 881cda52 | Both kept, the second with one stop excused (M). One later change, to the probes on a channel, was not checked |
| 9229 | `shores` | 881cda52 | It left no verdict, and we do not know why |
| 9210 again | `shores-and-tracks` | 881cda52 | Kept |
| 9232, 9234 | `by-hand`, `tracks` | 35ef2620 | Both kept, with some stops excused (M). This build has the change to the probes. The product's authors started these two runs |

- **M. A boat that is paused or killed in mid-revert may stop a sound detector for a moment.** In 9203 it was frozen for 22 s while its fallback loaded, so it had no confirmation when its time ran out.
  The older checks excuse and count such a stop. The new one was changed to do the same after that run.
- **N. Canaries waited 25 to 85 s in a calm sea,** with the model built and staged, after 15 rollbacks on two tracks. The manual allows 20 s for each rollback while a neighbour seems to know more.
  That allowance was shared by all tracks, so one track's rollbacks could slow another's releases. The cause was read from the code, and not confirmed.
  In d5d1c079 each track has its own allowance. No check measures this wait.
- **O. A shore that is destroyed during `publish` can block later releases.** The manifest was committed, the command exited with 7, and no other shore had the delta. Every later `publish` on that
  track then waited 30 s for its base, and was refused. Nothing confirmed was lost, and the error says to name another base, but an unattended pipeline stops.
  The check's operators now follow that advice so that a run can finish, and `no_lost_delta_blocks_later_releases` counts each such refusal as a broken promise.
  **Fixed** by 798c5b4a. A seed does not fix the timing, so the story was also scripted: publish while the other shores are down, destroy that shore, and publish at another.
- **V. A boat that had lost every model loaded the factory one first.** The check had wrecked all the fallbacks of two boats, so a rollback stopped their detectors. When version 1 came back by air,
  each loaded it at once, under half a second before it had rebuilt its last-known-good from the deltas on its disk. No wrong or rolled-back model ran. This is **open**, and the check is unchanged.

F was not seen in either run of `by-hand`, which between them called a boat unhealthy 18 times. H's trial was kept on both radios, having failed on both of its seeds before. Both seem mended.
`keys`, `forgetting`, `far-behind`, `weather`, `step-back`, `eager`, `captured-rollouts`, the capped kinds and most trials were not run.

### By hand

`fit` got some 40 odd commands, and the commands for tracks, labels and certificates some 45. They included budgets with wrong units, a file that was cut short, a Git LFS pointer, symbolic links, NaN,
weights at the top of fp16, unknown labels and the wrong track's key. None crashed, and each refusal but one named its cause. No delta that `fit` reported exceeded its budget, and `publish` gave the same size for the one model that was compared.
Three real boats rebuilt that model bit for bit. These were found, on 91db7095 and d4bc3ccb:

| | Finding | State |
|---|---|---|
| P | `fit` turned 5 of 20,000 positive weights negative, with no warning. That would matter in a variance. | Mended in d5d1c079, and tried again |
| Q | One weight that had moved by 1,000 made `fit` drop the tuning of the rest of its tensor, and report an error of 0.04%. | Mended in d5d1c079, and tried again |
| R | A `fit` that failed on an ONNX file without its external data left an empty folder. | Mended in d5d1c079, and tried again |
| S | `publish` warns of the wrong base only if the delta is also over its budget. The manual said that it always warns. | Open |
| T | If a new track's amendment is imported without its `.track` file, `publish` says that version 1 is lost, and does not name that file. | Mended in d5d1c079, and tried again |
| U | `stage --only` speaks of "100% of the fleet" when it means the labelled boats. | Mended in d5d1c079, and tried again |

### Do G and J ask for too much?

**G's trial does.** In its fleet of twelve, every boat runs the release and none is held back. The design rules that, with no other boats to compare with, only falls within the soak count.
The manual says so too, and its limits name this very case. Promise 94 says only that shore goes on watching, which the alert fulfils. Promise 20 is Kestrel's own sentence, and has no
limit in time, so it stays as written: a fleet of under 60 boats keeps it only until the last soak. The trial is unchanged, and still fails. A fair replacement would demand the alert in this
story, and the recall in the same story with a holdback. Someone other than its author should check that change.

**Promise 86 did, and J's check does in part.** The list said that each boat must have soaked, where the design and the manual say "nearly all". The list now says that too.
Neither gives a number. The product lets two boats be missing if three quarters remain, and the check lets none be missing from fewer than nine. So four of five, and five of six, break no written promise.
But 13 of 18 is not nearly all by either measure, and an operator who pins a canary would expect it to be waited for. The check is unchanged until the manual gives the number.

## Upgrades, the API and outside keys

An independent check listed what these parts promise, as promises 177 to 214, and added three kinds of run: `api`, `upgrades` and `upgrades-by-api`. They reuse the runs with several shores and tracks, and all their checks.

- Each order has a token of its own, which is revoked afterwards. The older checks of the audit log then work unchanged, and a run makes and revokes some hundreds of tokens under faults.
- A real program is a delta of 11.5 MB, which is too much to release ten times through the relay. So a release is a small program that notes its start, and then fails or becomes the real one.
  Its notes show what ran without relying on Driftnet's log. A real program was released once, by hand.

Odd seeds are on `links`, and even seeds on `channel`. All builds are of the dev profile. The load reached 943 on 32 cores, but in every random run the median daemon waited 0.04 s of each second for a core or less.
"Preview" is an uncommitted build with holds and logs, and c432142d is that branch as it was merged.

| Seed | Work | Build | Result |
|---|---|---|---|
| 9301 | `keys` | 081b5d6b | **Failed:** one daemon got a SIGKILL from an unknown sender (AC) |
| 9302, 9304, 9308 | `forgetting`, `weather`, `capped-light` | 081b5d6b | All kept |
| 9303 | `far-behind` | 081b5d6b | **Broken:** J. Also a false alarm: the check called the sea settled 6 s before a boat retried a version that it had failed to load |
| 9305, 9307 | `step-back`, `captured-rollouts` | 081b5d6b | **Broken:** in each, a good release had reached 100% but not completed when the time ran out (A) |
| 9306 | `eager` | 081b5d6b | **Broken:** two loads of a rolled-back model at boot, as expected, and two needless stops (like C and D). Also a false alarm: a rollback that was already synced was repeated on a read-only disk, and exited 0 |
| 9309 | 32 trials | 081b5d6b | 30 kept. **Broken:** G, and a wait of over 20 s (Z) |
| 9311 | `api`, 150 s | preview | **Broken:** boats ignored a hold (W). Two false alarms of the new checks: one looked for a signer's alert under the wrong name, and one expected an answer while every shore was cut off |
| 9313 | `upgrades`, 150 s | preview | Kept, once the check was mended and the record judged again. It had crashed on a track with no detector, and had counted as a crash the end of a launcher whose daemon it had killed |
| 9314 | `upgrades-by-api`, 240 s | preview | **Broken:** W, a revoked token was accepted (X), and the audit logs differed by one entry (Y). The check also crashed as in 9313, and wrongly took serial numbers to be unique |
| 9316 | `upgrades` | preview | **Broken:** W |
| 9311 again, 9325 | `api` for 150 s, `upgrades` | c432142d | Both kept, the second with a stop excused (M) |
| 9315, 9318 | `upgrades-by-api` for 150 s, `api` | c432142d | **Broken:** in each, a valid token was refused (X). 9315 is the sample of the new checks' own tests, without that one command |
| 9320, 9324 | `keys`, `far-behind` | 9867664a | Both kept |
| 9327 | `capped` | 9867664a | **Broken:** one needless stop |
| 9326 | 32 trials | 9867664a | 29 kept. **Broken:** G, a recall in a storm (AA), and a transfer that stalled (AB) |
| 9326, 9328, 9330 | AB's trial alone | 6c45c0b3, 081b5d6b, 9867664a | Kept all nine times, at a quarter of the load. These runs looked for a regression, and do not clear AB |
| 9332, 9334, 9336, 9338 | AB's trial, all four on one core | 9867664a | **Broken** four times. Two fleets crawled, and two gained no chunk in their last 120 and 230 s |
| 9322, 9331 | `step-back`, `weather` | 9867664a | Both kept |
| 9329 | `forgetting` | 9867664a | **Broken:** three needless stops, and an old version was called damaged for 388 s (AF) |
| 9333 | `forgetting` | 3f8d8d87 | **Broken:** one needless stop |
| 9329, 9333 | `forgetting`, for comparison | 6c45c0b3 | **Broken:** three needless stops, and AF. So neither came with the new activator |
| 9335 | `upgrades-by-api` | 3f8d8d87 | A false alarm: the gateway kept a wrong port, and rightly, since it heard shore by the backhaul. The check now allows that, and the record is then kept |
| 9337, 9339 | `starts`, `captured` | 3f8d8d87 | **Broken** in the first: a fallback was called healthy a second after a rollback (J). The second was kept |
| 9314 again | `upgrades-by-api`, 240 s | 685aaa2d | **Broken:** a good program was recalled (AG). Also a stop of 0.1 s, after a kill at the very end of a revert |
| 9318 again | `api` | 685aaa2d | **Broken:** `logs` exited 0 without the logs (AH). The check crashed on that, and was mended |
| 9340, 9342 | `upgrades`, `capped` | 685aaa2d | The first was kept. **Broken** in the second: one needless stop |
| 9344 | `captured-rollouts` | 685aaa2d | **Broken:** a corrupt model was repaired after 33 s, without having been loaded. Shore's view of one boat was 250 s old (like K), and one sound boat was twice called unhealthy (like F) |
| 9353, 9358, 9360, 9361, 9362 | `api`, `captured`, `rollouts`, `capped-light`, `starts` | e1fa2cee | All kept |
| 9363, 9364 | the trials of Z, AA and AB, and of a lost relay | e1fa2cee | All kept |
| 9351 | `upgrades-by-api` | e1fa2cee | **Broken:** a replaced shore lacked the oldest audit volume (AI), and 13 refusals took over 12 s (AJ) |
| 9352 | `upgrades-by-api` | e1fa2cee | A false alarm: a token was refused at another shore within 0.1 s of its making. The check is unchanged, so this can recur |
| 9355 | `upgrades` | e1fa2cee | **Broken:** a good config was recalled (AG) |
| 9356 | `disks` | e1fa2cee | Two false alarms. A look at a model overlapped its repair, and a boat on a hung disk obeyed a rollback that it had not logged. The check is unchanged |
| 9357 | `by-hand` | e1fa2cee | **Broken:** three needless stops, of detectors that had no model |
| 9314, 9318 and 9355 again | `upgrades-by-api` for 240 s, `api`, `upgrades` | d87a3ac1 | All kept. These tried the fixes of AG and AH, though a seed does not fix the timing |
| 9372, 9373, 9374 | `upgrades` for 120 s, `api` for 150 s, `disks` | d87a3ac1 | All kept |
| 9371 | `upgrades`, 120 s | d87a3ac1 | **Broken:** `logs` exited 0 without one log (AK) |
| 9376 | `by-hand` | d87a3ac1 | **Broken:** one needless stop |

An earlier study's 34 cases of known bugs held on 081b5d6b and e1fa2cee. In no run did a forged model or program run, or a rolled-back slot start, and no upgrade stranded a boat.

- **W. Boats confirmed a hold from shore, and then ignored it.** The preview was built from a half-resolved merge, so this never reached the main line.
- **X. A shore that comes back with an old disk serves its API before it has caught up.** For about a second it accepted a token that had been revoked five minutes before, and refused newer ones.
  A pipeline's `rollout wait` then exited with 1. **Fixed** by e8138789, and not seen since. A shore that cannot reach etcd for five seconds after its start still trusts its own disk.
- **Y. A rollback that was repeated in that second left an entry in one shore's audit volume only.** The version was rolled back everywhere, and every shore has an entry for that.
- **Z. A doubting neighbour seemed to delay a boat by 25 s.** The trial failed on all five seeds, and on four with 6c45c0b3. A boat that has just loaded a model first waits for a baseline of scores, which the manual did not say.
  The manual now lists that wait, and the trial begins 20 s later, with the same limit. It then measured 20 or 21 s six times.
- **AA. A good release was recalled in a storm over the whole fleet.** Shore widened to 100% during the storm, and saw that the other boats had fallen too. Once all had switched, the plain rule had no boats to compare with.
  It counted nine of 18 as fallen and one more as faulty, which made a majority. `health` commands were timing out on the starved machine, which probably explains the tenth.
  b7034b98 [answers this](232-two-hasty-verdicts.md). The trial was kept on both radios even before that, so it cannot confirm the fix.
- **AB. Starved daemons on a channel stopped transferring.** No boat gained a chunk in the last 180 s of the trial, though six of 18 held the whole delta. With cores to spare, the same transfer takes about 30 s. This is **open**.
- **AC. One daemon was killed, and the check has no note of killing it.** The machine was reusing process numbers every few seconds, and other tests ran beside this one. A supervisor kills by number after it has searched `/proc`, so
  it is one suspect. Nothing confirms that. Runs that began later each had process numbers of their own, and 029d595a guards against that suspect.
- **AF. A boat called an old version damaged for minutes.** It ran other versions meanwhile. The cause was not found, and this is **open**.
- **AG. Shore recalled a good program, and a good config.** Five to seven seconds after it had widened a stage, it said that the added boats "could no longer start `health`". None of them had switched yet. **Fixed** by b7034b98.
- **AH. `logs` exited 0 with two logs missing and one old,** at a shore that had been paused while it waited. The command now exits with 8 in that case.
- **AI. A replaced shore does not get the audit volumes that were already archived.** Its log began at entry 455, while the other two shores had every entry. This is **open**.
- **AJ. Without a majority, refusals waited up to 29 s** behind an order that was on its way to etcd. The manual says "usually within 12 seconds", and promise 142 says always. This is **open**.
- **AK. A lone shore lost a boat's log in a power cut,** two seconds after it had arrived. Shore still counted the boat as answered, so `logs` exited 0 without that log. This is **open**.

The needless stops are also still **open**, as are A, G and J. Five of the stops were read closely, and each came within ten seconds of a daemon's start. The others were not examined.

### By hand

The three new pages were followed on a shore and three boats, with the root key in SoftHSM and the other two behind commands. A real program was rolled out and back, and no detector was reloaded by the rollout.
Configs with a wrong port, a failing `activate` and a failing `health` were each left, and recalled with their true cause. A view token was refused all 14 commands that are above its role.
A token that was revoked during an upload, or while its order's body was still arriving, got 401 and changed nothing. A command and a daemon of 0.1.0 and 0.2.0 refuse each other at once, in both directions.
A dozen faulty signers each got an error that named the cause. Of 55 variants of a config, a token file, a PIN file and a public key, none was misread. A PIN with trailing spaces is sent as it is, and so refused.

| | Finding | State |
|---|---|---|
| AD | Planned switches counted as crashes. After two good upgrades and a rollback, status said of every boat that its daemon had "restarted 3 times in a row". | Mended in d09fae8f, and tried again |
| AE | A config that changed `transfer.strategy` passed its trial and completed its rollout. No boat could then fetch anything until it was rolled back. | `publish` refuses it since d09fae8f, which was tried again |

## The evidence on one commit

An independent check played these on fresh seeds, and none twice. Odd seeds are on `links`, and even seeds on `channel`. 59175bbd is a release build. ea389e4e is a dev build with two later fixes, of silent boats and of a relay's factory version.
The load reached 730 on 32 cores, but in every random run the median daemon waited 0.05 s of each second for a core or less.

| Seed | Work | Build | Result |
|---|---|---|---|
| 9401 | `by-hand` | 343d066b | **Broken:** a detector that had no model was stopped again |
| 9402, 9405, 9407 | `forgetting`, `upgrades-by-api`, `step-back` | 343d066b | All kept |
| 9403 | the two trials that replace G's | 343d066b | Both kept |
| 9406 | `starts` | 343d066b | **Broken:** two needless stops, each at a start on a hung disk. One left a boat with no model for 5 s |
| 9408 | `captured-rollouts` | 343d066b | **Broken:** doubt widened a stage to 90%, which was called healthy a second later (J). Also a false alarm about a hold, which was corrected |
| 9501, 9505, 9506 | `by-hand`, `tracks`, `upgrades-by-api` | 59175bbd | All kept |
| 9502 | `disks` | 59175bbd | **Broken:** I, once |
| 9503 | `starts` | 59175bbd | **Broken:** I, once. A fallback was called healthy at 100% on the 10 boats of 18 that shore knew to run it (J) |
| 9504 | `keys` | 59175bbd | **Broken:** AL, new |
| 9507 | `shores-and-tracks` | 59175bbd | **Broken:** a boat that was paused for 21 s as it started stopped a sound detector for 9 s. One refusal took 13 s (AJ) |
| 9508 | `api` | 59175bbd | **Broken:** a needless stop, at a boat's third start in 28 s |
| 9509 | `upgrades` | 59175bbd | **Failed** by a false alarm, which is not corrected. The check froze a daemon, and its launcher ended 10 s later, as is allowed. The exit was noted 0.3 s after the fault's end |
| 9541, 9542 | all 33 trials | 59175bbd | All kept, on both radios |
| 9510, 9511, 9519, 9530 | `rollouts`, `weather`, `shores`, `tracks` | ea389e4e | All kept |
| 9543 | nine trials of the verdict | ea389e4e | Eight kept. **Failed** by the check's fault: G's new trial waited for an alert, and shore had recalled the release. The trial now accepts that, and was not played again |

So 7 of the 13 random runs on the last two builds kept every promise, five broke one or two, and one raised a false alarm. Time ran out before `eager`, `far-behind`, `forgetting`, `step-back`, or the capped and captured kinds were played on them, and only `tracks` was played on both radios.
The 34 cases of known wrong answers held on all three builds. Sixteen older cases that cover the late changes held on ea389e4e, and [entry 254](254-the-known-wrong-answers.md) has the rest.

- **AL. A wiped boat was slow to learn an old rollback.** It had missed twelve amendments, and took the first four about 5 s apart. Its wait ended 2 s before it had the rollback of version 2, which its status then showed as live.
  It loaded only the factory model. From an old image that had version 2, we expect that it would have run that. The relay delayed datagrams by up to 5 s in that run.
- **AI, AJ and AK** were mended, as entries 250 and 251 tell. AI and AK were not seen again, and AJ fell from 29 s to 13.
- **AB** was [the check's own starved relay](233-the-relay-was-starved.md). Each run now prints the relay's worst delay.
- **F and I** were each seen once more, in the runs of entry 247.

### What changed in the outside check

Each change has a commit of its own. All but the one after run 9543 were made before the runs on 59175bbd.

| Run | Where the check was wrong | What it still demands |
|---|---|---|
| 9356 | It dated a look at a model by its end, though a repair had overlapped it. | A look that begins after a repair is sound. |
| 9356 | It knew of rollbacks only from a boat's log, which a hung disk delays. | The rollback was ordered, and the disk hung at that moment. |
| 9306 | It wanted a repeated rollback's first copy to outlast later faults. | That copy was on a disk when the command exited 0. |
| 9117, 9221 | It judged a stop by the version named, and not by the one that the detector had. | Both are rolled back, and the stop is a last resort. |
| 9303 | It ordered a `retry`, and stopped waiting in the same step. | The same time limit. |
| 9352 | It gave three tokens no time to reach another shore. | They get there in 3 s, as the others do. |
| 9408 | It followed a hold from disk to disk, but not the end of the hold. | A hold that nobody ended stands. |

Two further changes ask for less than before, because the design does. G's trial became two: with no holdback the story must alert, and with one it must be recalled, each in the same 330 s.
And "nearly all" is now the product's stated figure, which is looser for four to eight boats and stricter from 18 up.

We did not widen the excuses for needless stops. The doubtful alarm of run 9035 also stands, since its record is gone.

## Twelve runs on f7173dfe

Six of the twelve failed. They shared 32 cores with other work, and the machine's load passed 200 during 9408, 9409 and 9412.

| Run | Kind | Result | Whose fault |
|---|---|---|---|
| 9401, 9402, 9403, 9404, 9406, 9411 | `rollouts`, `shores`, `upgrades`, `disks`, `tracks`, `step-back` | All kept | |
| 9405 | `api` | **Failed.** Two shores wrote a line of plain text into their logs. | The product's: [9.31](bugs/9.31-a-bare-line-in-the-log.md). |
| | | `GET /metrics` got 503 from a shore 0.7 s after its first start. | The check's. |
| 9407 | `keys` | **Failed.** Stations used the founding key 357 times after a revocation. | The check's. They sent summaries of rollbacks, which are gossip. |
| | | There were 23 needless stops, and two stops overlapped. | Eight are the check's. The overlap and the other 15, each of a detector that was already off, are the product's: [1.102](bugs/1.102-several-deputies-run-stop-at-once.md). |
| 9408 | `weather` | **Failed.** Sound boats were called unhealthy 16 times, and a good rollout did not end in time. | The load's. `health` ran past its 3 s limit ten times or more on each of those boats. |
| 9409 | `starts` | **Failed.** The same, 6 times. | The load's, in the same way. |
| | | b17 ran `stop` before its fallback, when a rollback had cut short an `activate` that was 10 s old. | Probably the load's. A daemon does this when the command that it killed is slow to die. The record does not show when it died. |
| 9410 | `by-hand` | **Failed.** b6 was stopped three times, and two of the stops overlapped. | The check misread the deputies' stops. The overlap and the third stop are 1.102. |
| 9412 | `forgetting` | **Failed.** In the end shore showed b17 on version 1. | The product's. A report from before 211 s arrived at 382 s, and was shown as just heard. The boat had switched at 340 s. |
| | | Four sound boats were held against a good version as silent, though none had paused in its sending for 20 s. | The product's, and open. See below. |
| | | `recover` loaded the factory version at b18. | The check's. The model was corrupt, and its delta had made room for newer ones 3 s before. |
| | | b10 stopped a sound detector. | The product's, as in [1.13](bugs/1.13-a-restart-in-a-revert-stops-the-fallback.md). It was killed in the instant that its load was confirmed, and a later start found the deadline past. |
| | | b11 was stopped twice by deputies. | The check misread them. That there were two is 1.102. |

**The silent boats of 9412.** That run has no `health`, so the load does not explain them. Shore had no report of them since its restart, in a run whose false shore swallows reports, and group mates must have named them as lost.
The relay replays single frames at distant stations, and `listen_for_mates` takes one frame as proof that a mate was in range. We take that for the cause, but have not shown it by a run without replays. It is [since fixed](bugs/6.133-one-frame-makes-a-mate.md).

### What changed in the check after these runs

| Run | Where the check was wrong | What it still demands |
|---|---|---|
| 9407 | Its list of gossip lacked messages 23 to 26. The tap sorts messages as it records them, so this record still fails when it is judged again. | Nothing else goes under the founding key. |
| 9407, 9410, 9412 | It took version 0 in a `stop` to mean a rotation, but a deputy names no version either. | The stop passes the unchanged rules for a version that the daemon knew to be forbidden before it died. |
| 9405 | It allowed 503 after a restart, but not after the first start, though the manual allows both. | Only 503, and only for 3 s. |
| 9412 | It believed a boat's last status about a delta that newer releases had since pushed out. | The boat logged enough newer releases after that status. |

No kind of excuse was added, and none was made for the load.

## Six runs after the next fixes

These were played on the program of 24ea5b53, with the corrected check.

| Run | Kind | Result |
|---|---|---|
| 9702, 9703, 9706 | `api`, `weather`, `shores-and-tracks` | All kept |
| 9701, 9704, 9705 | `keys`, `starts`, `by-hand` | **Broken:** 9, 2 and 1 needless stops. Of the six that we read, five were of a detector that was already off, and one of a sound version 1. They have not been traced. |

## Ten runs on the last fixes

The first five were played on 4f1f0bd4, and the rest on 5cde088a. The computer's load was 200 to 400 for the first five, and 400 to 1,000 for the rest.

| Run | Kind | Result |
|---|---|---|
| 9801, 9802, 9804, 9805, 9806, 9809 | `rollouts`, `shores`, `keys`, `starts`, `api`, `tracks` | All kept |
| 9803 | `upgrades` | **Failed.** Two launchers ended with a daemon that the check had killed, and the check noticed each a second after its own fault had ended. We did not change the check. |
| 9807 | `by-hand` | **Failed.** A shore did not answer four seconds after its start, and boats of an island ran a rolled-back version for over 60 s after contact. The load may explain both, but we did not trace them. |
| 9808, 9810 | `disks`, `forgetting` | **No verdict.** The check's tap ended with an error on a frame in which it read an empty message. We do not know whether the frame or the tap was wrong. |

The swarm's seeds 4100000000 to 4100001499 all passed, on the same program as the first five, some by its stated exceptions.

## The untraced runs, played again on cores of their own

These are the six seeds above that failed or gave no verdict, on the released program of 0.3.0. Three ran at once on eight cores that no
compiler used. The relay was at most 0.5 s late, but for 3.6 s in run 9810. A seed fixes the dice and not the timing, and the first records
were not kept, so these runs show causes and cannot prove what happened then.

| Run | Kind | Result |
|---|---|---|
| 9704, 9808 | `starts`, `disks` | All kept |
| 9701, 9807 | `keys`, `by-hand` | **Broken:** 9 and 7 needless stops |
| 9705 | `by-hand` | **Broken:** 2 needless stops, and 2 boats went below their last good version |
| 9810 | `forgetting` | **Broken:** 1 needless stop, and shore twice named one sound boat as unhealthy |

**The empty message was the tap's fault.** It knew only kind 0 of a symbol's body, and read the floor's kind 2 as a list of messages. So it
also never checked those symbols' bytes. It now does, and `test_tap.py` ends on the old tap with an empty message, as runs 9808 and 9810 did.

**No island ran a rolled-back version late,** and shore always answered. The first run 9807 was at a load of 400 to 1,000, and its relay's delay was not noted.

**All 19 needless stops were of a detector that was already off.** We read five boats' histories, and they are alike. The boat hears the rollback of
a version newer than its fallback, and is killed before it has confirmed a load. It cannot know that its detector lacks that version, so after 20 s its
deputy stops it. The check excuses that first stop, which is the one that costs a sound model. Nothing notes that `stop` has succeeded, so each further
deputy and the next start repeat it, and the check counts those. This is the cause that [entry 247](247-needless-stops.md) found, and its best next step
still stands.

**Both boats that went back had every model corrupted at once,** just as the version that they ran was rolled back. Each mended version 1 first, since it is the base
of version 3, and loaded it at once. One had version 3 again 0.1 s later, and returned to it after 41 s and a restart. The other took 13 s. The check would have
had them wait with no model.

We did not trace the boat of run 9810. It had been paused, and the relay was late.

## Half an hour against each change

Five checks, none by an author of the change, tried the checkpoints and holds, the service record and clones, the root's commands, the verdict with the dashboard, and the checks of input. They played about 90 small stories on
real daemons of c6cffa86, and some 40 in the simulator. [The table of bugs](bugs/README.md) has each find, under "Found since 0.3.0" and beside its cause.

**The evidence is thin.** Most stories ran once, and most of those about boats and the root had no control. The machine's load was 100 to 500, though the timers that were measured were at most 60 ms late.

| What was tried | Wrong answers or losses | What held |
|---|---|---|
| Old images of shore, and holds | An unanswered image exported as current. A gateway forwarded a stale roll call. Two ways to lose a hold. | 22 kills among 545 revocations, etcd refilled or put back, rolling upgrades, wrong clocks |
| Copied folders, and clones | A boat that is enrolled again falls out of a track's all-clear. A late second place gave no duties. Old copies move a held boat. | Holds on added tracks, the inherited `stop`, clones through the loss of shore's `data/` |
| Split fleets | A crossing revived a rolled-back release, a withdrawn one and a label. An old folder kept its old roster. | Who may move a station, a crossing through 0.3.0, voided stages across two rotations |
| The verdict, and the dashboard | [A local storm recalled a good release](442-a-late-sickness-of-some-boats.md). | Squalls after reverts, returning islands, slow sampling, every page that was tried |
| `health`, `publish` and the radio | A part's score hid the model's. Tokens and named keys were signed. A mesh in another routing table was cut off. | Real OpenVINO and HDF5 files, 250 absent neighbours |

Nearly all of these were in code that is new since 0.3.0, and had passed its own tests. The mends have tests of their own, but nobody has yet tried to break them.

## Several radios, other traffic and the late mends

Three checks, none by an author, had about half an hour each with e8ba9d06 and a2d83216. They played dozens of stories on real daemons, most of them once, and about 220 in the simulator.
The machine's load was 70 to 350, and no relay's lateness was measured, so their real timings are rough. [The table of bugs](bugs/README.md) has each find.

| What was tried | What broke | What held |
|---|---|---|
| Old disks, holds and splits | A clone that is enrolled again out of range fell out of an all-clear. `guard` and `recover` ignored the version that a hold began on. | A frozen or replaced shore, heirs that shore had heard, five stories of `reunite` |
| `health` and `publish` | Six forms of a class's score passed for the model's. A model inside a cache shipped that cache's token. | The other links into caches |
| Several radios | A short, lossy or slow radio slowed a delivery or a recall. The forecast counted the wrong radios. A config could break one radio and pass its trial on another. | Radios that vanish, appear or hear one way, fleets that only two radios connect, and 0.3.0 as shore, relay and boat |
| Other traffic | Full-size frames were hardly protected. Driftnet's own frames could pass for other traffic, and gated spells fell under the floor. Dropped frames hid a heartbeat. | Boats on 0.3.0 took releases, rollbacks and the new program at the floor. The gate lost nothing when it was killed, stopped or flushed. |

Two runs under load, of 21 boats, three shores and two tracks with 100 s of faults, were checked against the promises. In each, 37 of the 38 checks found nothing. The other flagged last
stages that lacked two boats, which looks like the holdback that the checker does not allow for. Two longer runs were cut short, and left no record.

## The history, the safe moment and the order about the air

Someone who wrote none of them tried these for 25 minutes, on one to five real boats, at a load of about 60.

| Find | What became of it |
|---|---|
| A daemon that was frozen while `may_switch` ran switched 30 s after the window had closed. | Mended. A yes over five seconds old is asked for again. |
| A boat whose `activate` could not be run counted as running no model, and switched without asking. | Mended. |
| `history --version` left out a boat that had run the version while it was back on 0.3.0. | Mended. Shore's reports now bring the gap into the answer. |
| On a channel, nothing moved for 40 s after an ordered cap had ended. | [Partly mended](650-an-order-about-the-air.md#three-late-mends), and only tried again in the simulator. |

370 certain answers of the history were right, through kills, freezes, cuts and a restored folder. Waivers, a rollback during the asking, and a pause across restarts and restores held.
Several shores, rotations, wrong clocks, an overflow, the dashboard, the lease on all the air, and the rule of two people were not tried.

## Daily work

[Entry 750](750-the-outside-check-learns-daily-work.md) tells how the check learnt the promises that came after 0.3.0. These runs were made while it did, on the optimised program of 8ca3d8cd, and none twice.
They shared eight cores with other tests of real daemons, and **every one was starved**, so they show little either way. "Starved" gives the seconds of that, and the relay's worst delay.

| Seed | Kind | Starved | Result |
|---|---|---|---|
| 10001, 10002, 10003, 10004 | `disks`, `rollouts`, `api`, `upgrades` | Throughout | **No verdict.** The machine's load was near 2,000. We ended them after 18 minutes, and they left no record. |
| 10006 | `sharing` | 368 of 589 s, 14 s | **Broken:** a boat had its two models 30.2 and 31.6 s after a start, where the check allows 30. Its first `activate` began after 27 s. |
| 10007 | `moments` | 323 of 475 s, 16 s | **Broken:** a boat had no model for 34 s after a start, and one needless stop (a deputy). |
| 10008 | `images` | 388 of 755 s, 9 s | **Broken:** one needless stop (a deputy). Its images never needed the checkpoint. |
| 10009 | `clocks` | 264 s, 27 s | **Broken:** one needless stop (a deputy). |
| 10010 | `images` | 207 s, 5 s | **Broken:** one needless stop (a deputy). |
| 10011 | `sharing` | 354 s, 35 s | All kept |

"A deputy" marks a stop that came 20 s after a rollback, from a deputy that had lived through the check's power cut. That was the check's fault, and is corrected for the later seeds.
The records of 10006 to 10008 were judged again after three errors in the new checks had been corrected, which entry 750 lists. None of the new checks then found a breach.

The older kinds were then played on the same program and cores, with one more of the new.

| Seed | Kind | Starved | Result |
|---|---|---|---|
| 10012 | `starts` | 152 of 441 s, 12 s | **Broken:** a boat with an empty `data/` logged a `disk_error`, "the bytes do not match the manifest", on a sound disk. It had version 1 again 5 s later. Not traced. |
| 10013 | `api` | 129 of 614 s, 5 s | **Broken:** a cut-off shore refused a rollback by the API (AM). |
| 10014 | `keys` | 101 of 366 s, 6 s | **Broken:** five needless stops after kills and old disks. Four were of a detector that was already off, as in entry 247. |
| 10015 | `weather` | 658 of 1,019 s, 206 s | **Broken:** two boats reverted 33 and 34 s after contact, and a good rollout did not end under faults. In the calm another did not end in 240 s (AN). |
| 10016 | `upgrades` | 344 of 974 s, 14 s | **Failed** by the false alarm of runs 9509 and 9803, about a launcher's exit. The check now allows for the second between its looks, and the record is then kept. |
| 10017 | `captured-rollouts` | 166 of 839 s, 43 s | All kept |
| 10018 | `moments` | 386 of 525 s, 13 s | All kept |

- **AM. A shore that is cut off refuses every token once it hears of a revocation that it lacks.** It had been ready, and answered 503 from 11 s after the cut until the cut ended, saying that it was still starting.
  From reading `proof.rs`, a boat's checkpoint had named a revocation from another shore. Shore cannot tell which token that was, so the refusal is sound, but the manual did not tell of it and the message was false. The check still counts it.
- **AN. Shore lacked reports for two minutes in a calm.** All 27 staged boats had loaded the release within 5 s of the last stage, and 100 s later shore still awaited four. The relay was then under 3 s late.
  That run has a false shore, so this is probably [the known bug](362-the-old-demands.md), but we did not trace it.

## Ten runs on the final code of 0.4.0

`ten.py` played these side by side, once, on the program of a2eaedd5. Fourteen simulations of low priority ran beside them on 24 of the 32 cores, and the load reached 94.
**Eight kept every promise, and two did not,** so the aim of ten in a row is missed. No forged or rolled-back model ran, no revert was late, and none of the checks of daily work found a breach.

| Seed | Kind | Took | Starved, and the relay's worst delay | Result |
|---|---|--:|--:|---|
| 10101 | `starts` | 376 s | 1 s, 0.7 s | All kept, with the standing excuses for lost disks |
| 10102 | `keys` | 390 s | 90 s, 8.6 s | **Broken:** two needless stops |
| 10103 | `weather` | 691 s | 20 s, 2.5 s | All kept, with an excuse for a lost model |
| 10104 | `captured` | 410 s | 96 s, 6.4 s | All kept, with the same excuse |
| 10105 | `api` | 632 s | 82 s, 1.6 s | All kept |
| 10106 | `upgrades`, with 180 s of faults for the usual 300 | 840 s | No, 0.4 s | All kept |
| 10107 | `moments` | 438 s | 3 s, 0.5 s | All kept |
| 10108 | `sharing` | 576 s | 39 s, 3.1 s | All kept |
| 10109 | `images` | 506 s | 3 s, 0.7 s | **Broken:** `rollout wait` exited 1 (AO) |
| 10110 | `clocks` | 461 s | 3 s, 0.7 s | All kept |

- **The stops of 10102** were each of a detector that was already off. A deputy had stopped it, and the next daemon did so again, 7 and 1.5 s later. Nothing notes that `stop` has succeeded, as [entry 247](247-needless-stops.md) found. The load does not explain that.
- **AO. An image took away a rollout that a client was waiting for.** The rollout had been confirmed 2.4 s before shore was put back. Shore learnt the release and its first stage from the boats, but not the plan.
  The wait then exited 1, with "shore knows of no rollout of version 5". That answer is true, and an image does lose the orders since it was taken. But the check demands that a wait for a confirmed rollout end with one of the rollout's own codes, and we did not change it.

The 24 checks of daily work examined from one case to 5,898 each, but for `a_paused_boat_keeps_its_chunks`, which had none. Run 10009 gave it 119.
Few cases tested that no symbol goes in a pause (5), that an image ends no pause (8), and that it frees no number (3).
Fourteen other kinds and the scripted trials were not played on this program. AM did not recur, although only its message and the manual have changed.
