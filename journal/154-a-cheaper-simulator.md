# A cheaper simulator

**The problem.** Every experiment on the transfer waits for runs of 1,000 boats, which cost 240 core seconds on a channel and more on links.
An earlier study found that 10,000 boats spent most of their time checking signatures, so we expected that sharing those checks would be the large gain.

**That guess was wrong for 1,000 boats.** These are shares of `perf` samples on `f5e42a60`, in the dev profile, on a busy machine:

| | `kestrel-channel`, a whole run | `kestrel-links`, six seconds of one | The first minute of 10,000 boats |
|---|--:|--:|--:|
| Checking signatures | 0.8% | Not among the first 50 functions | About 6% |
| The cipher | About 6% | About 30% | |
| Bit sets | About 1% | 4% | About 25% |

The cipher ran only as a check of the simulator itself. A dev build sealed and opened every frame, to show that passing it on unsealed changes nothing.

| Change | What it removes |
|---|---|
| Each boat seals and opens one frame in 64, in every build | The cipher. A release build used to check none. |
| The radio finds a link by binary search | A bit set that was built for every frame on links. |
| A list's page is cut and merged in whole words, and a repeated list is not parsed again | The bit sets of a large fleet. |
| `signature_cache` remembers the signatures that passed | Repeated checks of floods and lists. Only the simulator turns it on, and a forgery is never in it. |

The first, second and last were timed together, side by side with the old program. The histories were the same byte for byte.

| Core seconds, 100 boats | Before | After |
|---|--:|--:|
| `bay-links` | 14.4 | 6.1 |
| `bay-channel` | 5.2 | 4.1 |

**What is left** on a channel is flat: no function has 3%. [An earlier entry](57-what-a-run-costs.md) puts that down to cache misses, since a boat hears three symbols and then waits
for 999 others. The computer that ran it had no counters to confirm it, and huge pages were already in use. Delivering a listener's symbols in larger batches would help, but any symbol can make a boat act,
so histories would change. We did not try it.
