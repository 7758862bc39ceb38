# The ages of crashes

**The problem.** A release that restarts all twelve boats every 15 seconds was recalled after 226 to 262 s, where 0.3.0 took 193 to 225 s. The test allows 255.
Nothing in the verdict had changed. The slowdown came with [the service record](422-the-service-record.md), and we first suspected that a restart made the boat disown its measurements. It did not.

**The cause.** A boat has no clock across a crash. It saves the ages of its crashes now and then, and guesses that the next crash comes halfway to the following save. It saved whenever its uptime had doubled, in whole seconds rounded down.
So a run of 15 s counted as anything from 10 to 21 s, by the moment of the first save. That moment had moved by a fraction of a second, the last save fell from 8.0 s to 7.6 s, and each run counted as 10 s instead of 12.
A fall needs faults in both halves of 200 s, and the boats' slots now took two or three more runs to show that.

| Saves | A run of 15 s counts as | Recalled after | Saves in the first two minutes |
|---|--:|--:|--:|
| When the uptime has doubled, rounded down | 10 to 21 s | 193 to 262 s | 8 |
| **When it has grown by half, rounded** | 13 to 19 s | 183 to 186 s, on six seeds | 11 |
| When it has grown by a quarter | 14 to 17 s | Not run | 19 |

The second and last columns are calculated. These saves are made only during a soak or soon after a crash.

**What we take from it.** The old figure had passed by the luck of a phase. We found that only by printing each report that shore received. Comparing builds had named a change that was not at fault.
