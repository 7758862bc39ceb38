# Old words

Driftnet once had names of its own for things that the field had already named. The code and the docs now use the field's words. The
journal's earlier entries keep the old ones, and this page translates them. A scenario still says `do = "rot"`, since that format is fixed.

## The channel transfer

| In the journal | Now |
|---|---|
| beat | TDMA schedule |
| conductor | coordinator |
| tempo | round parameters |
| silence, pause | control slot |
| roll call | the election's first step |
| pulse, slew | clock sync |
| sounding | link probe |
| precedent | cached estimate |
| ballot | beacon |
| echoes, rumours | one-hop claims, two-hop claims |
| warmth | TTL |
| following | subtree size |
| weather | worst delivery ratio |
| outlook | predicted needs |
| reserve, lesson, rival | spatial reuse, overlap limit, interferer |
| thrift | duty cycle |
| appetite, askers | progress check |
| reputation, shunned, doubted | promise check |
| presence | liveness |
| hearsay | confirmation |
| said | median filter |
| blend | XOR-coded symbol |
| volley | burst |
| caution | backoff |
| crowding | contention |

## Sending and receiving

| In the journal | Now |
|---|---|
| `Allowance` | `TokenBucket` |
| rider | piggyback |
| hush | quiet period |
| circular | paced broadcast |
| holdings | chunk table |
| inbox (of symbols) | reassembly |
| supply | encode cache |
| agenda | priority |
| wary | verifying mode |

## Reports and routing

| In the journal | Now |
|---|---|
| homeward | convergecast |
| slope, bearing | gradient, gradient advert |
| bag, letter, haste | queue, envelope, priority |
| muster | missing-report list |
| shout | flooded report |
| guide, lead, trail | next hop, route advert, route |
| favour | proxy fetch |
| `Gauge` | `Cusum` |
| a boat is down (in health) | unhealthy |

## The disk

| In the journal | Now |
|---|---|
| shelf; shelved | installed versions; installed |
| freight | relay set |
| upkeep | retention |
| a boat's `rollout` module | `install` |
| rot, rotten | corruption, corrupt |
| mend | repair |
| parcel | bundle |
