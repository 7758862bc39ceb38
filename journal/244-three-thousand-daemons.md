# Three thousand daemons and three shores

## The question

Every figure for more than 1,000 boats comes from the simulator, and so does every figure for several shores with more than a few dozen boats.
**Does the simulator still tell the truth for 3,000 boats and three shores, when the shore that took the release loses its power?** We compare the time to the last boat,
the percentiles, the copies on each link, the times of the stages and the promises, on one scenario and one seed.

One machine cannot answer that. A daemon has about 23 threads, so 3,000 need 69,000 of the 32,768 process numbers that our machine has. They also need 290 GB for their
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
