# The rig: a radio in real time

## The problem

Figures from the simulator count only if real processes agree with them. That takes the same radio model between real
sockets, for 1,000 daemons that send about 160,000 frames a second, on the machine that the daemons themselves are
loading. A radio that is slowed by that load would change the result without saying so.

## Choices

**Who sent it, and to whom.** Network namespaces need root. One socket for the whole radio would batch well, but it must
listen on every interface to see each destination address, and a stock kernel gives it 208 kB of buffer: about half a
millisecond of this traffic. So each station has one socket on the radio's side, and a daemon needs only its ordinary
`bind` and `broadcast` settings. A socket holds at most a frame or two at each sweep, so batched calls would gain
nothing, and were not tried.

**Time.** Feeding the model each frame as it is read would turn the rig's delays into collisions. Instead the kernel
stamps each datagram, and the model replays them in order, just behind the clock. The radio's 20 ms latency is the slack.
A slow machine can then do only two things: deliver late, or overflow a socket. Both are measured.

**The bound.** A run fails if more than 1% of frames are later than the scenario's `jitter`, or any frame overflowed.
The worst frame would be the wrong test: both bay runs below had one 35 ms late or more, and still agreed with `sim`.

**Leaving nothing running.** The parent-death signal needs `unsafe` or a wrapper process. The daemon already had a
process group whose leader kills it when a pipe closes, for its detector commands, so the rig uses that.

## Measured

On 32 cores that were also compiling and simulating (load 40 to 180), so these are not best cases. One run each, seed 1,
with the first plain transfer.

| Last boat | `sim` | `rig` | Radio late: median, p99, worst |
|---|---|---|---|
| `bay-links` | 103.5 s | 101.0 s | 0.10, 4.6, 76 ms |
| `bay-channel` | 334 s | 330.3 s | 0.16, 1.5, 35 ms |

Once the plain transfer on `links` had been tuned, `bay-links` took 99.8 s in the rig (0.09, 0.24, 40 ms late): inside its
100 s on one run, with next to no margin.

With 1,000 daemons the first try failed its own bound, by a long way: median 979 ms, p99 8.3 s. No thread of the radio
used more than a quarter of a core; they were waiting for one, among hundreds of daemons that they had just woken. The
wrong guess was that eight threads of each kind would be enough by themselves. The first 35 s of `open-water-links` with a
9 MB delta, 3.4 to 4.1 million deliveries, with other work on the machine varying between runs:

| The daemons run | Median | p99 | Worst |
|---|---|---|---|
| normally | 1.0 ms; 51 ms | 295 ms; 492 ms | 461 ms; 795 ms |
| at `nice 19` | 0.13 ms | 524 ms | 737 ms |
| **in the idle class** | 0.09 ms; 0.09 ms | 2.8 ms; 5.1 ms | 15 ms; 20 ms |

The same on `channel`, idle class: 0.11, 0.27 and 9 ms, for 1.4 million deliveries. The rig takes three to five cores on
`links`. This moves the waiting from the radio to the daemons, so the report counts that too, as `waited_s`: 4.5 s of the 43
for the median daemon in the last `links` run. Small fleets stay in the normal class, where a busy laptop cannot starve
them.

[15](15-real-processes.md) has whole releases to 1,000 daemons.

## Every setting and tactic

Eleven settings of the radio and the fleet, and nine tactics, were each run once in `sim` and in `rig` on four boats, on each radio that they apply to.
All 40 pairs agreed on whether the scenario passed, and none broke a promise. Times differed by up to a third, and by half with a polluter on
links. In both, one slanderer among the four had a good release recalled.
