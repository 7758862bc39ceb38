# A wider swarm

[The swarm](24-the-swarm.md) had not run at scale since the transfer was reshaped, and eleven of its fleets in twelve had under ten boats on an ideal radio.
Seeds from 1,000,000 on now add to the old draw. The older seeds keep their stories.

`driftnet-lab swarm --dry-run --seeds 5500` says what those seeds drew:

| | In so many of 5,500 |
|---|---|
| Fleets | under ten boats 4,301, tens 1,044, 100 to 400 boats 155; a lone relay 1,644 |
| Radios | `links` 2,734, `channel` 2,766; physical 955, shadowing 655, interference 448, wide sense 1,348, fades 2,750, 100 ms latency 1,451, a cap 1,098 |
| Stations | no position 1,089, processor time 1,392, a slow disk 1,770, a shared one 1,376, disk errors 1,629, read-only 743 |
| Detectors | each of the six misbehaviours about 700 |
| Attackers | `extremes` 595, `usurp` 470, `spoil` 448, each of the other ten about 210 |

`extremes` is a new tactic, since `edges` changes only numbers and the tests that play it must not change. A bad detector may condemn a sound release, so the lab
no longer waits for a version that failed on such a boat, and such a story always ends with one more release that every boat must run. A seed costs about 2 s of a core.

## What it found

No boat ran wrong bytes or panicked. One, in 1006391, stepped back outside the stated exceptions. [bugs.md](bugs.md#the-wider-swarm) has that bug and five more, all mended.

The worst was **a crowd that jammed itself for good**. A boat keeps to its share by what it overhears, and frames that collide are overheard by nobody. So 312 boats
with reports to repeat sent 510 frames a second, 2.6 times what the channel holds, and their relays heard nothing of shore for half an hour.
Our first guess was that the crowd's adverts silenced the relays'. That was true, and is mended, but the story still failed under another seed. Counting frames by kind showed the cause.

| Repeats wait until every neighbour could have sent | Batches from 300 sick boats | Stage to recall, s (300, 300, 900 boats) | 9 MB to a crowd of 200, mean and worst of 7, s |
|---|---|---|---|
| Never, before the mended adverts | | | 202, 223 |
| Never | 10,884 | 35, 32, 36 | 207, 226 |
| **From the first repeat** | 2,128 | 51, 38, 51 | 222, 243 |
| From the fifth | 4,403 | 92, 33, 45 | 208, 245 |

Either wait ends the jam: the story settles in 20 to 74 s under five seeds. We kept the first, and routine repeats beside a schedule then got a wait of their own,
which these figures do not include.

## The runs

All are `driftnet-lab swarm --from FIRST --seeds N`, built with overflow checks. The code and the exceptions changed between them, so none is the frozen run.

| Seeds | Commit | Failed |
|---|---|---|
| 1,000,000 to 1,001,999 | 5d5977a | 18: three of the bugs, 1001352, and what the draw now allows |
| to 1,002,499 | 8027088 | 1002332 |
| to 1,003,499 | 945aad6 | 1002894, 1003102, and one more form of an exception |
| to 1,004,499 | 4efc41f, 974315f | 1004298 |
| to 1,005,499 | 9a52c2c | 1005307 |
| to 1,005,999 | d451ff5 | 1005661 |
| to 1,006,499 | f882a2a | 1006391 |
| 115 crowds, picked from 2,000,000 on | 974315f | None |
| 2,516 small fleets with many faults of detectors and disks, picked from 3,000,000 to 3,039,999 | 974315f | 12. Judged again at 9a52c2c, only 3013273 |

## Still failing

About one seed in 750. They are left in the draw. The first two kinds have since been [mended](69-spells-and-guests.md).

- **Megabytes of backlog on a slow or capped channel settle late** (1000238, 1001352, 1002332, 1003102). Whole models go by pull, at a third of the cap or far less. 1002332 takes
  3,018 s of the 2,280 allowed, and 1000238, under a cap of 0.2, is not done in two hours.
- **The same backlogs break the cap** (1002894, 1004298, 1005307, 1005661, and 1000238 under other seeds): 58% under 0.5, and up to 30% under 0.2.
- **3013273 was the lab's fault.** Every station restarted with a rollback that its failing disk had not taken, and the lab went on believing that shore knew it. That is mended. The seed had by then moved off its story, so
  `found/every-station-loses-a-rollback.toml` is the test.

## What the new draw allows

These came after failures. None applies to an older seed, and the checker is unchanged.

- A capped fleet's time is divided by its cap. With 30 minutes, a boat under a cap of 0.2 has not even begun to look for another way to a version (1000881).
- [`exceptions.rs`](../crates/lab/src/swarm/exceptions.rs) knows five more cases that the documents state. Each needs the lab's own fault at that place and time, and is printed when used.

## Fuzzing and planted bugs

The frame test already reached all 31 kinds of message, but never under a cap, where three of them are heeded. A test now asks the parser which kinds exist, and demands a vector for each.
The `air` target had no seed for seven kinds and no cap, and could get no report or missing-report list past its signature. `statements` lacked licences, `control` five kinds of request and order,
`disk` four kinds of entry and `probe` its answer. With those mended (7bb36d1), `air` ran for ten minutes and the others for three, on one busy core, and found nothing.

| Target | `air` | `probe` | `statements` | `delta` | `disk` | `bundle` | `control` | `text` | `reply` | `web` | `tensors` |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Inputs, in millions | 0.43 | 15.0 | 0.20 | 1.0 | 0.05 | 3.5 | 0.11 | 2.0 | 0.44 | 4.4 | 0.61 |

Of the six bugs planted since 16f234b, two were in the detector's hooks and none in the transfer. There are now four more in the hooks and five in the transfer, and `verify/planted-bugs/run.py` catches all nine.
Two were at first missed by the fleet tests that we named: a lease of any length, and a schedule that sets its own cap. Only unit tests catch those.

## Three exceptions that were too wide

An independent review found that each exception has a basis in the docs, and that three were wider than they need be.

| It excused | Now |
|---|---|
| Any breach of promise 2 for a version, once a restart had lost its rollback | The history is checked again without the lost hearing, so the next one starts the 30 s. The disk must also have refused writes all the way to the restart. |
| Any missing fallback, once one had failed its last try under a detector that had ever misbehaved | `no_fallback` names what is missing. Each such version must have failed, while the detector misbehaved. |
| A tenth of the air over the cap for each captured boat, anywhere in the fleet | No exception. The radio leaves captured boats and their frames out of `busiest_share`, as it does for the rest of `air`. |

We then ran 798 fleets of under 13 boats, picked from 3,000,000 to 3,019,999 for having the faults in question, 120 of them for a cap and a captured boat. All passed. The first exception was used in two.
The second was used in none, so it has a story of its own, `found/a-fallback-fails-its-last-try.toml`.
