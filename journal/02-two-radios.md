# Two readings of "2 Mbps shared"

**The problem.** Kestrel's brief says that the radios give 2 Mbps, shared, with 20% loss. Shared between whom? We do not
know their radio, and the two honest answers call for different protocols.

| | `links` | `channel` |
|---|---|---|
| Shared between | one boat's links: 2 Mbps out, 2 Mbps in | every boat in range, half duplex |
| Like | beamformed or multi-channel radios | 802.11 ad hoc |
| A frame reaches | one neighbour | all of them, unless a hidden sender collides with it |
| Floor for 45 MB | 238 s: one copy, with headers and loss | about 730 s: a relay hears, sends, then keeps quiet for the next relay |

**How we knew that one protocol would not do.** In throwaway prototypes with free and perfect knowledge, on the
1,000-boat archipelago:

| Design | on `links` | on `channel` |
|---|---|---|
| Unicast swarm, rarest first, one provider a chunk | 307 s | 13,900 s |
| The same, oldest first | about 700 s | |
| The same, changing provider in mid-chunk | 900 to 1,700 s | |
| Every holder broadcasts | | over 27,000 s |
| Rateless Deluge, tuned (a real distributed model) | | 1,730 to 1,767 s |

**Options.** Assume `links`, the kinder one, and be fifteen times over the promise if wrong. Assume `channel`, whose
broadcasts cost 50 frames each on `links`. Or serve both.

**Chosen.** Both, behind one trait (`node/src/transfer`). Records, chunks, coding and storage are shared. A boat is told
its radio's kind and nominal rate, and nothing else. The publisher cuts the delta to suit: many small chunks on `links`,
where variety keeps every boat's radio busy, and a few large ones on `channel`, where each change of sender is costly.

**The cost** is two schedulers to keep, and every figure measured twice.
