# Every run of the independent checks

[The recorder](../verify/recorder) and [the outside check](../verify/outside-check) were run by someone who wrote none of the fixes, while those
landed. Every run is here, with its failures and the checkers' own false alarms. No seed was used twice. Names such as A1 are those of the known
bugs. The machine was busy: a load of 40 or more on 32 cores.

## Before the fixes

| Commit | Checker | Seed | Radio | Options | Result |
|---|---|--:|---|---|---|
| e21df73 | recorder, as first written | 4101 | links | | Broken: A1, C1, C10, C11, C14 |
| e21df73 | recorder, as first written | 4102 | channel | no faults, 90 s | Broken: C14. A rollback was confirmed 40 ms before its audit entry was saved |
| e21df73 | outside, with its old excuses | 4104 | channel | `rollouts` | All kept |
| e21df73 | recorder | 4105 | links | no faults, 20 s | All kept. `--doctor`: 39 of 39. This is the tests' sample |
