# What real processes lost

**The problem.** On `channel`, real daemons took 4 to 5% longer than `sim`, and 30 canaries cost another 2%. That was all the slack that the
900 s had. [We had blamed](37-many-machines.md#what-went-wrong) slow decodes on crowded machines. A scratch build now logged every job, turn and complaint, in both.
"The branch" is the 234 boats between shore and `island11`, with 45 MB.

## The rig was the largest part

On nine machines the branch took **889 s**, against 816 to 824 in `sim`, although no sender began its turn late. But a round had 3.4 senders, not 3.8,
and 31 turns of 458 were cut short, against one or two.

In a third of the turns, listeners complained that the very first symbols were 25 to 50 ms late. The rig checks each symbol against the true one, and
it encoded the whole chunk when it first saw one: on the radio's thread. A sender takes a backlog so early for a rival that its radio defers to. It stops, and
teaches the fleet to keep senders further apart. Small chunks encode quickly, which is why 15 MB had agreed with `sim`.

| Option | On the machines | |
|---|---|---|
| Blame a rival only after two backlogs in a row | 3.8 senders | But `isles` with 20 MB and `sense = 1.5` took 481 s, not 432 (`sim`, mean of eight seeds). |
| The same, until the fleet has once been slowed | not run | 456 s. |
| **The rig encodes a delta when it packs it** | 3.8 senders, and **829 s** | The same frames get the same check. A host needs half a gigabyte more from the start. |

So the protocol is unchanged, and still has this weakness: a computer that stalls for 25 ms in the first twelve slots of its turn teaches a false lesson. That happened once in 465 turns.

Wrong guesses on the way: that the machines' latency had been measured 1 ms too long (in `sim`, 1 ms either way costs nothing), and that our own logging was blocking.

## A relay has 0.4 s

That is what is left of a round when the last symbol that it needs has come. It must decode, sync and encode in that time, or the next hop falls short.

| A chunk of 1 MB, on one core, ms | Decode | Encode |
|---|---|---|
| Before | 38 | 17 |
| Only as much of the code as the symbols reach, in one work space | 7 to 21 | 2 to 8 |

A turn's symbols were also made only in the election's last two steps, 75 ms ahead. Now that starts as soon as a boat has both a claim and the chunk. With encodes
slowed to 150 ms in `sim`, the branch took 833 to 866 s before, and 814 to 826 after. A decode of 150 ms cost nothing even before, and one of 300 ms cost 14%. Relaying
a chunk before it is synced would save the disk's part. We left that: it needs a second meaning of "held", and on those machines a decode and its sync took 50 ms (median).

A thousand daemons on 32 cores still run out of time: a decode waits up to 0.8 s, and a tenth of the turns begin 9 to 37 slots late. A real-time class for the radio, with the protocol's
threads out of the idle class, was worse: 6,232 chunks held after three minutes, against 6,573 (medians of three runs, timed alternately).

## Five slots of every turn

A sender leaves a slot empty for each frame that it hears during its turn. It did so for the previous sender's last symbols, which had long left the air. That was a tenth of the
margin. On the branch the gain is within the noise of three seeds.

## Canaries

In one run of `canary-channel`, boats sent 80,000 frames of reports and 14,000 receipts, ever more as the release went on. A receipt waits for the beat's next pause, and the
repeat went in that same pause. Twelve tries later the batch went to another neighbour as well. Senders gave way to all this, and the conductor took it for loss and lengthened the rounds by 2%.

Now a repeat waits out the receipt's pause, and longer each time. And a canary that is still downloading, which has no score to tell, reports each quarter of the delta and not each minute.

| `canary-channel`, seed 9011, 46 MB model | Reports in 100 s, mid-run | Control | Median boat | Last boat |
|---|---|---|---|---|
| Before | 6,162 | 1.8% | 805 s | 857 s |
| After | 397 | 1.1% | 784 s | 810 s |

One seed's last boat is good only to about 20 s.

## Left alone

The first rounds are 1 to 4% too long, until the tempo settles: about 4 s. Shore's 7 s of syncing on `links` is the simulated disk's; a real shore had saved the delta for `channel` in a second.

## Measured afterwards

At `256a6fb`. Every run is listed.

**The bay**, on a quiet machine with 32 cores: first the baseline, then this code, each on three fresh seeds (7101 to 7103) and both radios at once. `warm_up` was 40 s.

| | `channel`, baseline | `channel` | `links`, baseline | `links` |
|---|---|---|---|---|
| Last boat, s | 330, 325, 349 | **190, 193, 191** | 99, 98, 98 | **86, 84, 84** |
| Busiest link, copies | 2.20, 2.02, 2.16 | 1.43, 1.60, 1.44 | 0.60, 0.65, 0.64 | 0.88, 0.87, 0.86 |
| Worst daemon: MB, and seconds of CPU | 29, 2.4 | 25, 2.0 | 21, 2.6 | 21, 2.7 |
| Radio late, p99, ms | 1.4, 1.5, 1.5 | 1.7, 1.8, 2.3 | 3.3, 3.3, 3.2 | 4.9, **11.9**, 4.4 |

No promise broke, and the new code met every `[expect]`. But one `links` run **failed** the rig's bound of 10 ms, with six rigs on the machine. It was not run again.

**[The race](16-peers-and-sweeps.md#the-race)**, on the same machine, with all 24 runs at once:

| 9 MB, seconds | Peer | `links` | `channel` | Baseline: `links`; `channel` |
|---|---|---|---|---|
| 30 boats, five hops | libtorrent: 93.2, 90.1, 89.3 | 68.4, 67.3, 66.4 | | 72.1, 69.7, 78.4 |
| One hop | uftp: 47.6, 48.3, 47.5 | 49.4, 49.2, 49.9 | 55.8, 55.9, 54.0 | 72.5, 71.9, 74.8; 64.2, 67.0, 64.2 |

**`kestrel-channel` whole**, seed 1, on a hub of 8 cores and 32 virtual machines of 4, over tunnels with an MTU of 1,500. Every boat built and ran the 600 MB model. `settled_for` was 2 s.

| | Median, last boat, last running, s | Radio late: p99, worst, ms | Worst daemon | Result |
|---|---|---|---|---|
| The machines | 797, **829**, 831 | 4.2, 285 | 30 MB, 16 s of CPU | pass |
| `sim` | 787, 813 | | | pass |

They now agree within 2%, where it [was 5%](37-many-machines.md#measured).

**`kestrel-links` whole**, on as many machines of the same kind, with a `warm_up` of 45 s: median 313 s, last boat **341**, last running 368. The radio was 5.3 ms late at p99, and the
worst daemon took 23 MB. It passed. It was not simulated on this code.

**Machines that fail, on `channel`** (`own/hosts-fail-channel.toml`, with a `warm_up` of 20 s). For 520 s one of the 32 hosts after another lost power, was frozen for 12 s or was cut off
for 15. Across the rollback three were cut off for 45 s and one was frozen as long. Four lost power 12 to 15 s after it was signed, which was later than we meant, and after the reverts.
Two more did as the next release arrived. In all: 18 power losses, 12 pauses and 13 cuts.

| | With the faults | `sim` without, on slightly earlier code |
|---|---|---|
| Promises broken | none | none |
| Last boat: 15 MB, then 9 MB | 392 s, 247 s; all 1,000 ended on the second | 313 s, 205 s |
| The rollback was heard | by 875 boats in 3 s, and by the 125 that were away in 42 to 44 s | 3.1 s |
| Slowest revert | 1.2 s | 0.8 s |
| Radio late, p99 | 9.98 ms to the boats, and **10.2 ms to the hub: fail**, as 10 is allowed | |

So the fleet met its `[expect]`, and the rig again failed its own bound. It was not run again. The history has 32 more `cut` lines than `heal`, probably for the host that lost power while it was cut off.

**Not shown.** The fault run on `links` was not repeated, and stays a failure: its data needs about 40 hosts, and three times we could not get that many.

**1,000 daemons on one quiet machine** with 32 cores, at `ed503d8`, on a fresh seed (9061). Their data was in memory.

| | Median, last boat, s | `sim` | Radio late: p99, worst, ms | Median and worst daemon | Result |
|---|---|---|---|---|---|
| `canary-channel` | 800, **851** | 779, 818 | 2.1, 42 | 25 and 30 MB; 7 and 11 s of CPU | pass |
| `canary-links` | 339, **370** | 319, 336 | 3.1, 383 | 20 and 27 MB; 9 and 13 s of CPU | **fail**: the target is 360 |

The `links` run is 10% over `sim`, where 33 machines were not, and we have not found why. A simulation ran beside part of it, at low priority on two cores.

**The targets in `sim`**, on fresh seeds 9041 and 9042: `channel` at `049cb6e`, and `links` at `65c495a`.

| Last boat, s | `kestrel` | `open-water` | `bay` | `line` | `slow-radio` | `rough` | `wide-sense` |
|---|---|---|---|---|---|---|---|
| `channel` | 824, **896** | 794, 798 | 192, 191 | 870, 847 | 899, 887 | 1,041, 1,027 | 1,003, 1,026 |
| `links` | 343, 342 | 324, 324 | 86, 87 | | | | |

Eight more seeds of `kestrel-channel`, six of them fresh, took 844, 824, 840, 818, 826, 824, 810 and 824. They had a 60 MB model and two staged boats, and
code from before the last changes to vouchers and short turns.
