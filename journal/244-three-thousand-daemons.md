# Three thousand daemons and three shores

## The question

Every figure for more than 1,000 boats comes from the simulator, and so does every figure for several shores with more than a few dozen boats.
**Does the simulator still tell the truth for 3,000 boats and three shores, when the shore that took the release loses its power?** We compare the time to the last boat,
the percentiles, the copies on each link, the times of the stages and the promises, on one scenario and one seed.

One machine cannot answer that. A daemon has about 23 threads, so 3,000 need 69,000 of the 32,768 process numbers that one of these computers has. They also need 290 GB for their
deltas and models, where it has 125 GB of memory and less free disk. And 1,000 daemons [already wait for its 32 cores](47-what-real-processes-lost.md#a-relay-has-04-s).

## Three shores on many hosts

[The rig on many hosts](37-many-machines.md) refused several shores, and every `power-cut`.

| Option | Why not, or why |
|---|---|
| Each shore on a machine of its own, whose power is really cut | The hub would have to give orders to a shore on another machine, and hosts exchange no commands. The backhaul's relays and etcd's certificates would have to cross machines too. Not built. |
| **Every shore and etcd member on the hub** | The hub plays them with the code that one machine uses. The shores share a kernel and a clock, which real ones do not. |

A host now has a list of stations in place of a range. The hub writes the seed's keys into a fleet's folder, and runs the real `new-shore` and `certify` on it.

We found two faults in the rig on the way. **A power cut spared a shore's second place and its etcd member,** because only the data folder was on a volume that could lose its writes.
All three are now, and a test writes to each and sees its unsynced bytes vanish. A boat's second place is still spared, since it would double the loop devices. And the report's
`worst` boat could be a further shore.

## The fleet

`fleet KIND --boats 3000` has one shore, and keeps to the depth of a fleet of 1,000. `own/three-coasts` instead joins three drawn fleets of 1,000 at their far ends: a survey, waterways and patrols.
No boat is over eight hops from a shore, and the median boat has 87 neighbours. When the first shore loses its power, four minutes into the delivery, its 1,000 boats must be served from their far end.
Five minutes later the flow can turn round again. The soak is one minute, to keep the machines for less time, and the model has 46 MB.

## Can one hub carry it?

The hub runs the one radio model on one thread, and a borrowed machine has at most eight cores. We ran a real hub with this fleet and 15 hosts on loopback. In place of each boat's daemon,
a scratch program sent bursts of full frames for a fiftieth of the time. Other work kept all 32 cores busy.

| Run of 46 s | Frames a second | Deliveries a second | Stamps late: p99, worst, ms | Deliveries late: p99, worst, ms |
|---|--:|--:|---|---|
| First | 10,100 | 177,000 | 0, 5 | **10.2**, 138 |
| Second | 10,000 | 173,000 | 0, 12 | 0.7, 98 |

In the first run the model took 12% of a core, the hub's socket 11% and the director 31%. So one hub is enough. That run failed the bound on lag at the hosts, which shared the overloaded machine.

We then rehearsed the scenario itself with a hub, three hosts and twelve real daemons, at 20 Mbps and with shorter waits. It passed. `sim` played the whole scenario once on seed 1, on `343d066b`:
the last boat held the release after 954 s, and the rollout took 1,276 s. We changed nothing after either run.

## The answer

**The simulator was 4% quick on the last boat, and within 2% on the median and the rollout.** We played the scenario once in each, with release builds of `59175bbd` and a fresh seed, 2440101.

    driftnet-lab sim scenarios/own/three-coasts.toml --seed 2440101
    driftnet-lab rig scenarios/own/three-coasts.toml --seed 2440101 --hosts $HOSTS    # and `host` on each other machine

| | 3,000 real daemons | `sim` | Difference |
|---|--:|--:|--:|
| Promises 1 to 4 broken, or orders lost | 0 | 0 | |
| Boats that ended on the release | 3,000 | 3,000 | |
| The median boat held the delta, s | 843 | 827 | +1.9% |
| The 99th percentile, s | 933 | 891 | +4.7% |
| **The last boat, s** | **964** | **923** | +4.5% |
| The last boat of the survey, which lost its shore; the waterways; the patrols, s | 884; 882; 964 | 866; 860; 923 | |
| `publish` was confirmed, s | 24 | 26 | |
| The stages of 3%, 25% and 100% were signed, s | 24; 971; 1,088 | 26; 956; 1,073 | |
| The last boat ran the release, s | 1,128 | 1,108 | +1.7% |
| The rollout, s | 1,220 | 1,201 | +1.6% |
| Copies on a link: mean; busiest | 0.11; 1.39 | 0.11; 1.44 | |
| Control's share of the bytes | 2.1% | 2.0% | |

The shore lost its power at 240 s and returned at 540 s, with its delta whole. Its own boats were not the last in either run.

**Neither run delivered within 900 s.** Promise 5 speaks of 1,000 boats, and the scenario does not expect it of 3,000. The late boats were all in the patrols, a shape that
[also misses 900 s by itself](186-the-channels-figures-again.md) on about half of its seeds.

### The machines

A hub and 25 hosts of 120 boats each were virtual machines with eight cores, 32 GB and a real file system. Tunnels joined them, with round trips of 2 ms and an MTU of 60,000.
The daemons had no debug information. Other tenants took 1 to 17% of a machine's time during the delivery.

The rig kept its own bounds. Of 245 million deliveries none was lost between hosts, and 99% were at most 4.6 ms late, where 10 is allowed. Two hosts were over that by themselves, with 21 and 11 ms,
and both were among the three that lost most time to other tenants. The median boat used 39 MB of memory and 10 s of CPU, and waited 7 s for a core. The worst used 46 MB and 18 s, and waited 37 s.
A shore used about 60 MB and up to 85 s of CPU.

The run took 84 core-hours. We then held the machines idle for eleven minutes before we gave them back, which wasted 40 more. We chose 120 boats to a host because neighbours all decode at once,
but the hosts were only 14 to 27% busy, so fewer might have done.

### What this does not show

- One run of each cannot tell a bias from chance. `sim` itself took 954 s on seed 1, so two of its runs differ by 31 s, and the gap here is 41 s. But real daemons were also 2 to 5% slower
  in [most earlier runs](47-what-real-processes-lost.md#measured-afterwards) on a channel, so expect a few percent more than `sim` says.
- The shore that lost its power had taken the release and the rollout. We did not record which shore led, and the history suggests that on real daemons it was another.
  So this run is no evidence for a change of leader.
- The power failed minutes after that shore's last order, when it had little left to sync. No boat failed, and `links` was not played.
- A boat's peak memory was 25 to 31 MB in the earlier runs of 1,000 boats. We did not find out whether the rise to 39 MB comes from the fleet's size, the program or the machines.

## A drawn fleet of 1,000

We also played one of the drawn fleets on one machine, once each way, on `59175bbd`. In `sim` the median boat took 832 s and the last 858 s. On real daemons they took 784 and 823 s,
with 1.38 copies on the busiest link, a lag of 2.8 ms and no violation. So real daemons are not always the slower. The run needs about 68 GB of memory and 24,000 threads.

    driftnet-lab fleet waterways --seed 2450101 > /tmp/fleet.csv
    driftnet-lab rig scenarios/canary-channel.toml --seed 2450101 --set fleet.positions=/tmp/fleet.csv --set fleet.model=46MB --data /dev/shm/fleet
