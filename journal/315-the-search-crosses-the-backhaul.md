# The search for a model crosses the backhaul

**The problem.** The backhaul carried only deltas. An island that had missed over 12 releases never caught up, and a shore that was replaced after 64 could build nothing.

| Option | Why not, or why |
|---|---|
| A gateway takes all 64 deltas | It moves the limit, and costs 2.9 GB on a dear link. Not built. |
| Shore lists its built models in `Holds` | Shore has only its newest few built. A boat in radio range can also make it build an older one, or fetch one from a boat. Not built. |
| The two ends exchange the radio's own route adverts | **Chosen.** A peer is one more neighbour to `Search`, so building on demand, proxy fetches and giving up on a next hop need no second copy. |

The backhaul then pulls what the node's table of chunks wants, in the node's order. A shore still takes the newest delta first, since `publish` waits for that copy.

Two rules are the backhaul's own. No route leads from a shore through a gateway, because no station pulls from one. And a gateway's link counts as eight hops. As one
hop it would have drawn boats away from a holder three radio hops off, to fetch 600 MB in ten hours instead of one. Eight is a guess: it is half of the count that marks
a doubted route. It also gives each block 510 s before the gateway doubts its shore.

**Checked** by the swarm's seeds from 900000000, which draw 20 to 140 releases, absences, and an island behind a link of 64 kbps to 2 Mbps that may fade. The first 60 passed.

**Cost.** Adverts take about 11 bytes a model every 4 s during a search, and nothing otherwise. A gateway that gets a model by radio also pulls blocks of it from shore meanwhile, as it does with a delta.
