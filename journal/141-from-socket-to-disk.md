# From the socket to the disk

## The roofline

The target is 400 Mbps between real daemons, which allows each thread 29 µs for a frame. These are the costs of a frame on one EPYC core, in the test profile, with the 46-symbol chunks of a 45 MB delta.

| Step | µs |
|---|--:|
| Sending on loopback; receiving | 3.2; 0.5 |
| AES-GCM-SIV | 1.1 |
| BLAKE3 | 0.2 |
| Encoding, on its own thread | 1.2 |
| Decoding when nothing was lost | 0.2 |
| **Decoding when a fifth was lost** | **150** |

So the loop that sends could pass 2 Gbps. Loopback loses nothing, and hid the real limit: a link that loses a frame of most chunks could not pass 77 Mbps.

## Decoding

The library evaluates the error locator at all 65,536 points of its field, and did so for each of a chunk's eight stripes. One wide stripe would have gained at most eight times, and only for small chunks.
The library lets an engine replace that step, so `short_code.rs` evaluates it only as far as the last symbol received. A property test compares it with the library's, and the symbols on the air do not change.

| Symbols in a chunk | Before, µs a frame | After |
|--:|--:|--:|
| 46 | 150 | 4.0 |
| 168 | 44 | 4.2 |
| 730, as on a channel | 14 | 4.3 |

## What was measured and left out

The first guess was that system calls and encryption were the limit. [141-datagrams.c](141-datagrams.c) times the first two rows.

| Option | Gain, µs a frame | Why it was left out |
|---|---|---|
| `sendmmsg` and `recvmmsg` | 3.7 to 3.5 | The cost is the network stack, not the call. |
| Segmentation offload, as `quinn-udp` does it | 3.7 to 0.2 | The target does not need it. A lossy virtual link may drop a whole batch at once, and a small MTU needs a second path. Try this first if a boat's processor proves too slow. |
| The cipher from `aws-lc-rs` | 1.1 to 0.6 | It saves 2% of the allowance. |

## The result

With the group commit and standing feeds on links, 45 MB crossed loopback to an ext4 disk at 252, 591 and 708 Mbps. The program before both, run alternately, made 35 Mbps each time.
The machine had twice as many busy threads as cores. Three earlier runs under more load made 234, 304 and 466 Mbps, and in the slow ones each loop waited for a core up to twice as long as it ran.
One run of 300 MB, to memory, took 8.8 s. A quiet machine, a boat's processor and a real lossy link were not timed.
