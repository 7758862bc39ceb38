# The evidence for 0.2.0

We froze the code at 59175bbd, and meant to run every check on it. The swarm then found [two bugs](256-what-the-mixed-swarm-found.md), which ea389e4e fixes, so **the evidence is on two commits and not one.**
Neither fix touches the transfer. We repeated the swarm, the verdict's model, the tests and part of the outside check. Only documents and one trial of the outside check have changed since.

| Check | Commit | Result |
|---|---|---|
| The swarm, 5,000 seeds from 3100000000 | 59175bbd | **Five failed,** and 17 passed by a stated exception. |
| The swarm, 5,000 seeds from 3200000000 | ea389e4e | **Six failed,** none by a broken safety promise, and 19 passed by a stated exception. |
| The 49 planted bugs | 27 on 59175bbd, and 22 on ea389e4e | All were caught. A first try of the 22 stopped at a test that had moved. |
| Thirteen fuzz targets, ten minutes each on a busy machine | 59175bbd | Nothing crashed. The slowest two, `disk` and `forms`, tried only about 20,000 inputs. |
| 1,000 real daemons with faults, a lost shore and a recall | 59175bbd | Passed, with a lag of 1.5 ms where 10 are allowed. |
| [3,000 real daemons](244-three-thousand-daemons.md), and a drawn fleet of 1,000 | 59175bbd | Both passed. |
| [The main job against older programs, and as installed](241-the-main-job-on-real-daemons.md) | Mostly 59175bbd | Passed, after two runs had failed on an overloaded machine. |
| [The outside check](checks.md#the-evidence-on-one-commit) | Both | Seven of 13 random runs kept every promise. |
| `.ci/run` | 59175bbd | Passed. |
| `.ci/run`, beside other checks at a load of up to 780 | ea389e4e | **One test failed.** Its healthy `health` command overran its limit on the old version too, so shore alerted, and rightly did not blame the release. The test is unchanged. |

Two fuzz targets had stopped working unnoticed, since CI only compiled them. `air` panicked at its start, and `web` waited eight seconds in every order. CI now plays every target's seeds. The target for the backhaul is new.

## The swarm's failures

| Seed | Failure |
|---|---|
| 3100000921 | A daemon panicked. This is fixed. |
| 3100003037, 3100003427 | A good release was recalled for silence. This is fixed. |
| 3200000102 | A boat never retried a good version. This is [open](256-what-the-mixed-swarm-found.md#left-open). |
| 3100003129, 3200000183, 3200001790, 3200001798 | The fleet settled after 1,885, 2,396, 2,731 and 1,861 s, where 1,800 are allowed. We did not trace these. |
| 3100004468, 3200001427, 3200003031 | A station's air was 42%, 51% and 22% busy, under caps of 40%, 50% and 20%. We did not trace these. |

## A thousand daemons with faults

`scenarios/own/thousand-shores.toml` was played once, on seed 4200001, with real etcd and the boats' data in memory. The shore that took the first release was destroyed after 18 s, and the other two completed its rollout after 296 s.
The sick release was recalled 177 s after its first stage, having run on 30 boats. Its deltas were of 1 to 4 MB.

The simulated figures are in entries [235](235-the-channels-final-figures.md) and [238](238-links-and-large-fleets-at-full-size.md).
