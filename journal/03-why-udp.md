# Why plain UDP, and not a swarm or QUIC stack

**The problem.** BitTorrent and the QUIC-based content stores already move hashed chunks between peers. Using one would
save most of this project, so it had to be ruled out by measurement.

**Measured** before the design: 3 MB over one kernel-shaped 2 Mbps link, 20% loss each way, 150 s allowed. Without loss
all of them take about 13 s.

| Tool | Finished | Seconds |
|---|---|---|
| uftp 4.10, at a fixed rate | 6 of 6 | 16.2 to 16.6 |
| libtorrent 2.0.8, TCP with BBR | 6 of 6 | 29 to 132 |
| libtorrent, uTP tuned for loss | 2 of 3 | 76, 118 |
| libtorrent, TCP with CUBIC; or uTP as shipped | 0 of 3 each | |

Their congestion control takes loss for a full queue. QUIC was not measured; it has the same controllers. They could be
replaced, but no connection can broadcast, and on a shared channel unicast took 13,900 s in a model even with perfect
knowledge. uftp broadcasts and ignores loss, but knows one hop and one sender.

**Chosen.** Datagrams, paced by the daemon, with an erasure code in place of retransmission.

| Code, K = 256 | Encode / decode, ms a MB | |
|---|---|---|
| `reed-solomon-simd` (chosen) | 1.0 / 5.0 | Exactly K symbols decode. The code has a fixed length, so two senders can repeat each other. |
| `raptorq` | 1.5 / 2.4 | Endless symbols, but it panics on a short one, and its patent pledge leaves out some wireless devices. |
| `rlnc` | 25 / 40 | Relays could recode, but a recoded symbol cannot be verified, and promise 1 forbids passing it on. |

**Sealing frames.** A restored disk must not repeat a nonce, and every byte of header costs 0.07% of the main job.

| Option | Bytes a frame | |
|---|---|---|
| A stored counter | 16 + 6 | A restored disk repeats it, and with GCM or Poly1305 that gives the key away. |
| XChaCha20-Poly1305, random nonce | 16 + 24 | Safe; 18 bytes more is 1.3%, or 10 s of the 900. |
| AES-GCM-SIV, the header as nonce (chosen) | 16 + 6 | Safe even when a nonce repeats, and two of the six bytes are the sender's name, needed anyway. |

**What we gave up:** congestion control (the daemon must keep the radio's invisible queue short by itself), and every
tool that understands TCP.
