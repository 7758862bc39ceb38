# False alarms, and a phase in fades

## The problem

`swell`, `rough` and `sea` each [turned wary](124-a-fleet-that-turns-wary.md) after about two minutes, with no liar. One boat's alarm spreads to the whole fleet, and lasted 900 s.
In `swell` and `rough`, one to three boats of the thousand failed the check of the pace while the first chunks spread. Hardly any did later.

| `swell`, seconds | Median boat | Last boat |
|---|--:|--:|
| 1,000 boats, one seed: wary from the alarm; never wary | 919; 819 | 1,085; 919 |
| 249 boats, three seeds: the same | 903; 805 | 990; 901 |
| 249 boats with plans in parts, two or three seeds: never wary | 815 | 946 |
| Always wary | 883 | 991 |
| Always wary, with as many beacons as in peace | 860 | 993 |
| Always wary, but believing an echo that nobody seconds | 828 | 937 |

Most of the cost seems to be the seconding of echoed claims, and not the signatures. In a fade, one echo is often all that arrives. Seconding is also what stops a liar, so we kept it.

## The choice

| Option | Why, or why not |
|---|---|
| More patience before an alarm | Each chunk's airtime of patience adds about 0.017 to the worst attack's harm, which is over its target already. |
| Patience that grows with the loss that a boat measures | A liar can cause loss. |
| Wariness only within a few hops | It needs a rim of boats that sign but do not demand signatures. We did not build it. |
| **A first alarm ends 120 s after its last sign. One that comes back lasts 900 s.** | The alarm comes as early as before. |

A liar gains a second spell of unsigned talk, until the next alarm. We reckon that at up to 30 chunk airtimes, or a sixth of the main job, and did not search for such an attack.
An honest fleet can still raise two alarms, as one traced run of `swell` did. Honest `sea` is slower than the pace that is checked for, so it stays wary. That cost nothing on the seed that we traced.

## No phase while listeners fall short

`rough` and `sea` began with a [phase](115-the-phase.md), which the same archipelago lacks when its boats do not drift. The coordinator decides that once, as the schedule starts.
We did not find whether drift had really left a relay alone. In fades it does not matter: a relay that falls short misses its round, and the phase then makes it wait for two more.
In the model a phase takes `rough` from 947 s to 993 s. So the coordinator drops the phase while the steps are long, which is while over an eighth of its listeners fall short.

With both changes, six seeds of `swell` took 888 s on average and six of `rough` 989 s. The earlier figures, on two other seeds, were 1,013 s and 1,004 s.
The false phase on the calm waterways of entry 117 is untouched.
