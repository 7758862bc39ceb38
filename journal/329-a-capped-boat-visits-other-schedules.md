# A capped boat visits a schedule that keeps another cap

**The problem.** A boat refused any schedule whose duty was not its own, and a schedule's members answer no ask for what it carries. Caps differ whenever one is released to a fleet, and [deliveries then crawled](bugs/20.32-caps-that-differ.md).

Two things had to stay true. No beacon may make a boat send faster than its cap, and a station with no cap must behave exactly as before.

| Option | What became of it |
|---|---|
| Take a full part in a looser schedule | Not built. One false beacon, or a shore that was overlooked, would lift the whole fleet's cap. |
| The strictest cap wins | Not built. One false beacon would slow a fleet with no cap about sevenfold. |
| Pull wherever caps differ | Not built. Under a cap of 0.5 a pull has a sixteenth of the air, so 6 MB would take about eight minutes a hop. |
| Refuse `share` in a config release | Not built. The released manual gives it as its example. |
| **A capped boat joins only to listen** | Kept. |
| Any boat joins only to listen | Built and measured, but not kept. It changes stations with no cap, and gives a liar a new way to distract them, which we had no time to measure. |

A visitor says what it lacks, bids for nothing, and does not describe the schedule. So the foreign schedule reaches only boats that hear one of its true members. The visitor leaves when it lacks nothing, or when no chunk has come for 1,000 symbols' time at its cap's pace. After that it stays away for twice as long.

These are the seconds until a simulated fleet settled on 6 MB, at 2 Mbps with a cap of 0.5, on two to four seeds:

| Fleet | Who has the cap | Capped boats visit | Any boat visits |
|---|---|--:|--:|
| Two hops | All stations | 183 to 188 | |
| Two hops | All but shore | 138 to 158 | |
| Two hops | Only the relay | 165 to 450 | 154 to 200 |
| 30 boats in ten columns | All stations | 309 | |
| 30 boats in ten columns | All but shore | 338 to 353 | |
| 30 boats in ten columns | One boat in four | 135 to 137 | 135 to 137 |

The last column is the same code without the two `is_capped()` conditions in `tdma/mod.rs`.

We guessed that the third row would mend if the relay took adverts for needs, as a wary boat does. With `signed_talk` on it took 174 to 474 s, so that was not built.
