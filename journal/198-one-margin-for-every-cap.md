# One margin for every cap

**The problem.** Where radios defer to senders at twice their range, a ring of boats [reached 31% under a cap of 0.3](bugs/L7-a-little-over-at-a-wide-sense.md), on 4 to 7 seeds of 40. The manual told operators to set `cap_spare_ms = 400`.
That was not the default only because older boats would refuse such a schedule, and no release is to be published until every boat has 0.2.0.

The margin was 200 ms in ten seconds, or 32 frames, times a factor. One rule raised the factor for low caps, and another raised it for short rounds, up to 2.5.

| Option | |
|---|---|
| Double the default | The factors would double too. A small release under a cap of 0.2 would lose a third of its spells. |
| A third rule, for wide sense | A boat cannot tell that it senses a sender which it cannot hear. |
| **Always use the largest factor** | Both rules and both settings go. The duty then depends on the radio alone, so the forecast can use it in place of a fitted constant. |

On eight fresh seeds the ring then reached 27.0 to 28.8%. The old code's runs on those seeds were cut short, so the comparison is with the earlier 28.0 to 31.1%.

**The cost** falls on large releases, since small ones had the largest factor already. The table has the share of the time in spells, which is computed. We did not time 45 MB again.

| Cap | 2 Mbps | 1 Mbps |
|---|--:|--:|
| 0.8 | 0.78 → 0.75 | 0.76 → 0.70 |
| 0.5 | 0.48 → 0.45 | 0.46 → 0.40 |
| 0.3 | 0.274 → 0.25 | 0.249 → 0.202 |
| 0.2 | 0.161 → 0.15 | 0.124 → 0.102 |

We accepted that because the rest of the air steers the boat. No margin is enough for every fleet, since clocks lag by a millisecond or two for each hop between two senders that one radio senses.
