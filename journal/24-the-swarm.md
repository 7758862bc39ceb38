# The swarm, and planted bugs

`driftnet-lab swarm` draws an ordinary scenario from each seed, so a failure replays with `sim`. Most have 2 to 9 boats. One in twelve has
10 to 29, and deltas of megabytes. Half have attackers. Each takes only some kinds of fault, so that those come
often. A seed costs about 0.3 s of CPU without attackers, and about 1 s with them on both radios.

After the faults are healed it demands that the fleet settles. That is the lab's own opinion, and could be wrong in the same way as the boats.
So half the seeds then publish one more release, which every boat must run.

The best choice was a disk of 1 MB/s. We added it so that a small model would take as long to verify as a real one. It found two
stalls in transfers that had passed every sweep. [bugs.md](bugs.md) has what was found.

| Run, in order | Failed |
|---|---|
| 300 seeds | 31 |
| 400 | 1 |
| 300, with attackers on `links` | 1 |
| 500 | 0 |
| About 1,600 more, stopped by the clock | 8 |
| At least 900, with attackers on both radios, stopped by the clock | 1 |
| At least 730 more, stopped by the clock | 3 |
| 1,000 fresh ones, from 5000 | 0 |

## Does it have teeth?

`planted-bugs/run.py --swarm 40` plants each in a copy of the source. A named test must pass without it and fail with it. All ten
were caught.

| Bug | Seeds of 40 in which the swarm also found it |
|---|---|
| Skip the hash check | 15 |
| Drop a folder sync | 40 |
| Rename before syncing (caught on real ext4) | 40 |
| Leave records unsynced | 39 |
| Reserve no room for records | 0 |
| A stage beats a rollback | 14 |
| Any stage includes every boat | 29 |
| Clean-up removes the fallback | 27 |
| Restart without verifying | 3 |
| Never scrub | 3 |

The swarm misses the fifth. Only the store's own test catches that one.
