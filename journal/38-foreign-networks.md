# Networks that we did not write

**The problem.** The simulator and the rig share one radio, and it is ours. The beat keeps common time and measures that radio, so it
might lean on its fixed latency, its queue of 64 or its backoff. `bench/foreign.py` runs the shipped daemons, with an ordinary config,
over two networks that others wrote, and runs `sim` on the same fleet with the same frame timing and no latency.

| Network | What it is | Unlike our radio |
|---|---|---|
| `ns-3` | `channel` on ns-3 3.37's 802.11b, ad hoc, 2 Mbps, 20% of frames lost at each receiver. A sharp range, so hidden senders collide | No latency; a queue of 500 that drops frames after 500 ms; DIFS and EIFS; no backoff on an idle channel |
| `ns-3-path-loss` | The same, with power falling by the fourth power of distance | A near sender survives a far one; senders out of range add noise |
| `kernel` | `links` over `tbf` at each station's way in and way out, and nftables dropping 20% | ARP, which is lost too; packets queue at a busy receiver; a broadcast costs one frame |
| `kernel-listed` | The same, with `neighbours` listed | A broadcast takes a place in the queue for each neighbour |

This kernel has no `netem`, so those runs have no delay, jitter or reordering. Unicast over Wi-Fi, with its retries, is not tried:
`channel` only broadcasts.

## The runs of record

Seconds to the last boat on seeds 1, 2 and 3, at `c556764`; rows marked † are at `945d4e5`, which only tidies it. They ran side by side on a
busy machine. Every boat's model was then compared with the original. [bench/results/foreign.csv](../bench/results/foreign.csv) has each run.

| Fleet | Network | Real daemons | `sim` | Widest gap | ns-3 late, worst p99 |
|---|---|---|---|---|---|
| `cove` (30 boats, 5 hops), **45 MB** | `ns-3` | 850, 850, **864** | 867, 853, 851 | 2% | 3.8 ms |
| | `kernel` | **299**, 295, 298 | 321, 322, 323 | -8% | |
| `cove`, 9 MB | `ns-3` | 192, 193, **203** | 192, 190, 192 | +6% | **30 ms: too late** |
| | again † | 190, 189, **192** | | -1% | 3.8 ms |
| | `ns-3-path-loss` | 207, **222**, 209 | 203, 208, 203 | +7% | **127 ms: too late** |
| | again † | 197, 206, **206** | | -3% | 5.0 ms |
| | `kernel` | **68**, 67, 67 | 73, 73, 71 | -8% | |
| | `kernel-listed` | 67, 66, **67** | | -9% | |
| `scatter` (40 boats, 4 hops), 9 MB | `ns-3` | 200, **206**, 205 | 203, 197, 209 | +4% | 3.8 ms |
| | `ns-3-path-loss` | 253, 270, **275** | 235, 224, 250 | **+21%** | **9.4 ms: too late** |
| | again † | 260, 262, **288** | | **+17%** | **7.2 ms: too late** |
| | `kernel` | 95, 93, **95** | 102, 103, 101 | -10% | |
| | `kernel-listed` | 94, 94, **97** | | -9% | |

Beside path loss, `sim` has `interference = 1.3`, which is explained below. In the next table every boat on `cove` runs a small release, which is rolled
back 45 s into a 9 MB one. Every boat went back to version 1, and then got the new release.

| Network | Last boat heard, s | In `sim` | The 9 MB | In `sim` |
|---|---|---|---|---|
| `ns-3` | **1.6**, 0.5, 0.4 | 1.2, 0.2, 3.0 | 202, 196, 193 | 204, 190, 192 |
| `ns-3-path-loss` | **1.1**, 0.3, 0.6 | 0.1, 0.8, 1.5 | 197, 213, 201 | 204, 210, 202 |
| `kernel` | 1.1, **1.3**, 1.3 | 1.4, 1.2, 1.4 | 68, 67, 68 | 72, 72, 72 |
| `kernel-listed` | **1.5**, 1.2, 1.3 | | 69, 67, 66 | |

On a channel a rollback may have to wait for a pause, which comes every 1.5 s, so single runs are not comparable.

## Every gap over 10%

These figures are seconds to the last boat, and from earlier commits unless they say otherwise.

**A delta as large as its model: ours, and fixed.** One run on a line of nine took 133 s for `sim`'s 80. A trace of the air showed bursts
of 953 symbols and no beat: that is a block of the model. The benchmark's model is all new, so its delta is a few bytes longer than the
model, and boats asked for blocks as well. Which came first was a race. No scenario had such a delta; given one, `sim` took 73 to 123 s on
six seeds, for 74 to 77. Blocks must now save 3%, and six runs on ns-3 took 79 to 83 s. We first asked them to save half, which made a
story with eleven large releases settle in 1,898 s, over its limit of 1,800.

**The kernel is quicker on a line: 27 s for 37.** In our `links` a sender waits while its receiver is busy, and a relay is nearly always
receiving, so receipts wait. The kernel queues them at the receiver instead. Changing a scratch copy of our radio one rule at a time:

| | `line`, 3 MB | `cove`, 9 MB |
|---|---|---|
| Our radio | 37, 39, 37 | 72, 74, 72 |
| with links that carry both ways at once | 39, 38, 37 | 72, 73, 72 |
| and senders that never wait for a receiver | 28, 28, 27 | 65, 65, 67 |
| The kernel | 26, 26, 27 | 66, 67 |

Our radio is the harder one, so it stays.

**Senders out of range drown faint frames: real, and not fixed.** With path loss, `cove` was within 4% of `sim`, but `scatter` took 262, 281 and
256 s for about 200. With the same path loss cut off at the range it took 220, 219 and 214. So we measured ns-3 between three and four stations.
A frame from 0.98 ranges off is lost to a sender at 1.25 and survives one at 1.3; two at 1.5 spoil it together. In our radio none of them did any harm.

The lab now has this as `radio.interference`, which is off unless a scenario asks. Our first version let each sender count alone, and explained
next to nothing (198 to 206 s). Adding them up gave 238 to 271. Then we asked what the election could do about it, at 9 MB:

| Mean of three seeds (`archipelago`: one) | `cove` | `scatter` | `isles` | `edge` | `archipelago` |
|---|---|---|---|---|---|
| No interference | 183 | 198 | 218 | 210 | 212 |
| **`interference = 1.3`** | **210** | **258** | **259** | **303** | **291** |
| and senders share no neighbour | 203 | 295 | 306 | 317 | 333 |
| and boats are told every position, and drown nobody | 201 | 241 | 269 | 276 | 291 |
| or at most 15% of a stronger sender's listeners | 204 | 251 | 256 | 276 | 272 |

Spacing senders out blindly is worse. Knowledge that no boat has wins back 9% at best, and learning a part of it would need a message by which
one boat silences another that it cannot hear, a gift to a captured boat. So we changed nothing. Such air carries fewer senders at once, and the
beat bears it without collapsing, but **the main job misses its 900 s there**: `kestrel-channel` with a small model took 1,251 s on seed 1, and
1,084 s at `c556764`. That is no floor: a design made for such air might do better.

**What is left of that gap is not explained.** In the runs of record `scatter` with path loss averaged 268 s, and `sim` 247 over twelve more seeds
(227 to 269). ns-3 was a little too late in all six. Also, a near sender there lost a quarter of its frames beside two far ones, probably by
deferring to their sum, and our radio has no such rule. We did not separate the two.

**A busy machine.** At first ns-3 ran up to 560 ms late, and one run took 301 s for 207. It was waiting for a core a quarter of the time, though
niced, because Linux ranks sessions before processes. It now reports its own lag, and a run fails if that passes 5 ms one time in a hundred. It could
not keep up with 100 boats (100 to 260 ms late; 18 and 27% slower than `sim`), so these fleets have 40 at most.

## What did not matter

We expected the lack of latency to upset the beat, whose clock and silences are built on it. It did not: in `sim`, taking it away moved `cove`, `straits`
and `isles` by under 4%. Nor did EIFS, the long queue or lost ARP show in any result. A crowd of 45 boats with 34 in range took 55 s on ns-3 for 53.

Frames for a listed neighbour that is switched off wait three seconds for ARP, and count against the socket's buffer meanwhile. With two boats in
three of that crowd off, the buffer filled now and then, and the daemon warned of lost frames. Delivery took 58 s, as it did with no list, and four rollbacks
were heard within 0.8 s. We left the buffer alone, since it is also all that bounds the queue of a radio that has stalled.

## Path loss again, against the physical radio

The lab has since gained `propagation = "physical"`, in which a sender also defers to the sum of far ones. `ns-3-path-loss` is now compared with that. These runs are at `e3e860f`, with the
reshaped transfer. The machine was busy, so the benchmark ran under `chrt -r 1`, and ns-3 kept time in every run. Every run is listed.

| Last boat, s | Real daemons on ns-3 | `sim` | Gap of the means | ns-3 late, worst p99 |
|---|---|---|---|---|
| `cove`, 45 MB | 898, 892, **906** | 877, 872, 878 | +3% | 0.8 ms |
| `cove`, 9 MB | 191, **206**, 199, 197, 200, 201 | 191, 186, 189, 191, 192, 191 | +5% | 0.7 ms |
| `scatter`, 9 MB | 252, **259**, 245 | 255, 268, 251 | -2% | 4.0 ms |
| `patrols`, 9 MB | 198, 203, **208** | 196, 197, 197 | +3% | 1.1 ms |
| `marina`, 9 MB | 235, **240**, 229 | 239, 241, 240 | -2% | 1.3 ms |

The last two are from `driftnet-lab fleet KIND --boats 40 --seed 2000001`. So the gap on `scatter` has gone. The radio, the transfer and ns-3's lag all changed, and we did not try them apart.

One run of the eighteen is over 10% from its seed's simulation: 206 s for 186. A seed does not pair the two, which have other dice and other keys. Those were the slowest of six real runs and the
quickest of six simulated ones; the last three seeds were added after seeing that.
