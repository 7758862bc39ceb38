# Deltas

Every byte of a delta is airtime for the whole fleet: 1 MB is over 5 s on `links` and about 18 s on `channel`. And a boat must
apply it in a few MB of memory, where `zstd --patch-from` took 1,154 MiB and xdelta3 98 MiB in trials before the design.

## A recipe for each block

The new model is made one 1 MiB block at a time, each from its own recipe and checked against its own hash. So memory is bounded,
rot in the base spoils only the blocks that copy from it, and those can be fetched whole. The price is that compression starts
afresh in each block. A step for differences between tensors was [added later](28-tensors.md), without touching the rest.

The index of a 600 MB model is 18 kB. Sending it whole would be 0.04% of a 45 MB delta, but most of a small one. So the head
sends a hash only for a block that changed, and one byte for any other.

## Finding matches

Matching whole content-defined pieces would waste about a piece at each end of every change: by estimate, 90 runs with 2 kB pieces
is 0.4% of 45 MB. Instead the cut points serve only as anchors that suggest a shift. Each suggestion, the last shift
that worked, and no shift at all are grown byte by byte in both directions.

Incompressible 600 MB models in memory, one thread, on a busy machine. Each ran at zstd levels 3 and 9, with the same size:

| Change | Delta, bytes | Over the change | Seconds |
|---|---|---|---|
| 45 MB in runs of up to 1 MB, three seeds | 45,007,163 to 45,007,799 | 0.016 to 0.017% | 0.9 to 1.3 |
| 6 MB inserted near the start | 6,021,690 | 0.36% | 0.9 to 1.0 |
| split into two files, in the other order | 25,557 | | 1.0 to 1.1 |
| everything | 600,024,091 | 0.004% | 3.2 to 4.4 |

After an insertion every later block has a new hash, at about 44 bytes each with its recipe. Applying the first delta on a real
disk took 1.8 s in a process that peaked at 6 MB. Packing holds the delta in memory, twice at the end.

## zstd's level

Literals are compressed only where that makes them shorter. On 45 MB of normally distributed 32-bit floats, as a
stand-in for weights:

| Level | Delta, bytes | Seconds |
|---|---|---|
| 3 | 41,692,925 | 0.4 |
| 9 | 41,652,340 | 0.3 |
| 19 | 41,686,446 | 4.4 |

The guess was that a high level would be worth its time, since shore pays once and the fleet saves a thousand times. It gains
nothing: weights have no repeats to find, only skewed exponents. Level 9 is kept, as the smallest at no cost in time. The real gain is in
differences between tensors, which halve the delta: see [28](28-tensors.md).
