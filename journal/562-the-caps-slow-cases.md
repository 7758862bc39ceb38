# 562. The cap's slow cases

## Caps that differ (20.32)

A boat with no cap, whose only relay had one, could not join the relay's schedule, and the relay answers no ask for what that carries. [Entry 329](329-a-capped-boat-visits-other-schedules.md)
had measured letting any boat visit, and left it out for fear of liars: a hungry boat would leave a true schedule for a false, slow one.

So a schedule that is slower than the boat's own is now a last resort. The boat visits it only if it has none, and leaves it for any that it can join. A liar gains
no more by that than by a false schedule with no rests, which it could always offer.

These are the seconds until 6 MB have crossed two hops at 2 Mbps and the fleet has settled:

| Cap | All three stations have it | Only the relay, before | Only the relay, now |
|---|---|---|---|
| 0.5, seeds 1 to 8 | 182 to 194 | 318 to 498 | 137 to 170 |
| 0.2, seeds 1 to 4 | 519 to 563 | None within 2,400 | 410, 446, 466, and one not within 2,400 |

A visitor with no cap waits for a chunk as long as one with the least cap would. With the patience of a cap of 0.5, no seed of the second row finished. The first row was measured with that shorter patience.

**What is left.** In the seed that stalled, the boat judged the slow delivery by its own uncapped pace, pleaded, and left the schedule. It never joined again, and the relay's turns
then ended after their slow start. By reading, a wary boat wants proof of a schedule, and answers the slow start's question only for a schedule with its own rests. That was not mended.

## A small model on the slowest radio (20.50)

The story is `canaries_and_a_search`: 100 kB over four hops, at 100 kbps under a cap of 0.2. A hop's 95 symbols take 165 s of spells, so the bytes need about 660 s. Seed 1 took about 5,400:

| Where the time goes | Seconds |
|---|--:|
| An earlier delta, the search and the probe | 800 |
| Spells that carry the model, five times | 830 |
| The rest of those five rounds, which are cut for 256 symbols and last 660 s | 2,500 |
| Rounds in which nobody sends | 1,300 |

Seed 2 had eight empty rounds.

| Option, on seeds 1 to 8 | Seconds | Mean | Busiest air |
|---|---|--:|--:|
| As it is | 3,494 to 8,817 | 5,378 | 17.5% |
| A holder volunteers as many times more readily as there are speakers | The same on seven seeds | 5,294 | 17.6% |
| A model that is shorter than a round goes by pull | 3,513 to 4,741 | 4,226 | 19.4% |

We had guessed that the rounds were empty because the holder seldom volunteers, and the second row shows that guess to be wrong. The third gains a fifth, but only for models
of under 370 kB, and leaves the cap almost no margin, so we kept neither. **The aim of 1.3 times the bytes is missed by far.** It needs rounds that are cut to what is moving. Older
programs refuse a schedule with no host whose rounds are under 256 symbols, so that must wait until fleets can do without them.
