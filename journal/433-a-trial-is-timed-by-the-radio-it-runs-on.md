# A trial is timed by the radio that it runs on

**The problem.** A config that only set a cap of 0.2 was sent to eight boats, five hops deep, while a delta of 20 MB was on its way. On 0.3.0, four of them went back from it.
Two "found no way to shore", and two "relayed nothing".

**The cause.** A cap stretches the protocol's waits, and the trial's limits are stretched with them. But the daemon that asks for a trial works the limits out, and it did so
from its own radio, which had no cap. The daemon on trial then paced its hellos and lists for a cap, which on that channel makes them 14 times slower, against limits
of 15 and 90 seconds. Any config that slows the radio had the same fault, such as a lower rate under a cap.

| Option | Why not, or why |
|---|---|
| The daemon on trial ignores the cap for its own talk | The trial would not test the config, and the cap would not hold |
| The daemon on trial asks for more time | The packaged launcher has no such message, and a broken daemon would set its own limit |
| **The asking daemon reads the config, and takes the slower of the two radios** | The boats that relay for it may be on either, so the slower also suits a cap that is lifted |

Nothing in the account of airtime changed. In one run of the same fleet, six boats tried the config in the 255 s after its stage, and all six kept it. The two furthest
had built it and not yet begun their trials, and we did not trace why.

**Cost.** A config that sets a cap and also breaks the radio is found as late as any bad release in a capped fleet: after 216 s at a cap of 0.2 on a channel of 2 Mbit/s, where it was 15 s.
A boat that is still on 0.3.0 sets the old limits, so upgrade the program before you send a cap.
