# A sender on a late host

## The problem

On [many machines](730-the-main-job-on-many-machines.md), a real boat with two radios received in 61 rounds to get 42 chunks, where a simulated one needs 45. Only 8% more
turns were sent. So turns were falling a little short, and their listeners needed a second round for the rest. The simulator cannot show this, because its timers are never late.

## Who was late?

We had three suspects. For the first two, shore and its 30 neighbours in that fleet played a delta of 10 MB, on eight cores. A script stopped some daemons with `SIGSTOP` about three times a
second. Each figure is the seconds until the last boat held the delta, from one run. With no stalls they took 66 and 70 s.

| Stalled for | 10 ms | 20 ms | 40 ms | 100 ms |
|---|--:|--:|--:|--:|
| One listener | | 65 | 67 | 68 |
| Three listeners | | 67 | 66 | 74 |
| All 30 | 67 | 65 | 71 | |
| **The sender** | 66 | 68 | **89** | **104** |

- **Late listeners cost almost nothing.** They were our first guess, since a daemon times a frame when it reads it, and might blame the sender for a backlog. So the daemon does not need the kernel's timestamps.
- **Slow decoding was not it either.** A host's hundred neighbours decode a chunk at the same moment, which took them 160 ms on average. With `decode = "150ms"` and `encode = "40ms"`
  the simulator took 425 s for its 418, and 47 rounds of receiving.
- **A late sender is costly.** It queued each symbol one frame ahead, and skips a slot that it has missed. So any stall of over 12 ms lost slots.

## The options

| Option | Why, or why not |
|---|---|
| Always queue further ahead | Every sender would delay a rollback by that much, and every simulated run would change. Not tried. |
| A real-time class for the protocol's thread | It needs a privilege, and does nothing against a stall of the whole machine. Not tried. |
| **Queue up to 100 ms ahead for the rest of a turn, once the queue has run dry** | Only a late host pays. Chosen. |

Turns under a cap or beside other traffic keep their short queue, since their bursts and spells must stay apart.

## What it gains

These are dev builds, side by side on two machines. The one without the change was also the noisier, with a lag of 20 ms for 6.

| The sender is stalled for | Never | 20 ms | 40 ms | 100 ms |
|---|--:|--:|--:|--:|
| Without the change | 66 | 79 | 83 | 113 |
| With it | 69 | 66 | 68 | 73 |

In the unit test, stalls of 50 ms cost a turn 58 of its 400 slots without the change, and 18 with it. Five simulated runs, among them a cap, two radios and 100 Mbps, kept their histories byte for byte.

**At full size no gain was shown.** These are 1,000 daemons with two radios, on ten hosts:

| Build | Without: last boat, and rounds of receiving | With |
|---|---|---|
| Dev, side by side | 573 s, 76 | 527 s, 71 |
| Release, side by side | 502 s, 66 | **509 s,** 57 |
| Release, earlier | 498 s, 61 | |

The release run with the change also had the quieter hosts, which may explain its fewer rounds. It alone took a timetable, on one of its radios, and we do not know whether that helped or hurt.
A longer queue cannot mend a stall of the rig's own radio, which these hosts also had. So the change rests on the small runs.
