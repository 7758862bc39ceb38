# E17: a sick release breaks the cap in a crowd on links

**Open.** It is narrowed down, but the frames of the worst ten seconds were not listed. No fix has been tried.

**Seen.** In the swarm's story 95000476: 396 boats, all in range of shore, on links of 1 Mbps under a cap of 0.5. One radio reached 62.4%, and 65% on `175651d`.

**Traced,** by cutting the story down. Version 2 goes straight to 100%, and sickens every boat.

| Story | Busiest radio |
|---|--:|
| The whole story, up to just before shore finds version 2 sick | 24.1% |
| The same, until 15 s after that | 62.4% |
| Only the sick release, its stage and 85% loss, up to just before shore begins to confirm its verdict | 30.8% |
| The same, until 21 s after that. Nothing is recalled yet | 53.1%, and 57.4% and 55.3% on two other seeds. 53.3% on `175651d` |
| The same with the usual 10% loss, in which it is recalled | 57.1% |
| The same with 85% loss and a sound release, rolled back by hand | 30.1% |

So it is not the rollback, as in [E8](E8-the-cap-is-broken.md), and it needs no slow radio or bad weather. It comes as shore reaches its verdict on hundreds of sick boats.

**Likely cause.** Reports that a boat is unhealthy do not wait for the cap, and here hundreds of boats have one at once. Which radio is the busiest, and whether those reports are routed or flooded, is not known.

**A fix might be** to space such reports by the size of the crowd on links, as [W8](W7-a-few-boats-break-the-cap.md)'s fix does for flooded ones. That could make a recall later.

**Meanwhile,** use stages, so that few boats fall sick at once.

**Test.** `E17-95000476` in `verify/known-bugs` is the table's fourth row.
