# The radio apart from the station

`Link` held the neighbours and the egress, but also the clock, the station's name, its dice and its keys. So 54 files took it for
the time of day, and a station could have only one radio.

| Option | Why it was taken or left |
|---|---|
| One `Link` for each radio, each with a copy of the clock and the keys | Two radios could then use one number for two frames, which the cipher forbids, and only one of them would turn wary. |
| Keep `Link` as a borrowed pair of the station and one radio | Few lines change, but every function would still seem to need a radio, and nothing would show which really do. |
| **Two arguments, `Context` and `Interface`** | Taken. A signature now says whether its code depends on a radio. |

Every function was first given both, and the compiler then said which it never used. What still takes an `Interface` outside
`sync`, `routing` and `chunks` is the list of places that must choose among several radios: a report's hops and neighbours, the
search for a model, the scrubber's wait for quiet air, and the timers that a slow radio stretches.

`air/airtime.rs` now takes every charge, under the old rules. It has two books, a backlog on links and an account on a capped
channel, and they are the two that a single account has to replace.

**The proof.** The histories of 35 simulated runs are the same byte for byte as 0.3.0's. They are the swarm's seeds 3000000000 to
3000000023, which draw caps, tracks and several shores, the six scenarios `bay-*`, `three-shores`, `two-tracks`, both
`own/captured-*` and `own/cove-rollback`. The order in which the dice are forked was kept for that.
