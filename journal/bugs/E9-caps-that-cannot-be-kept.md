# E9: two settings broke the cap, and are now refused

**Seen.** With `strategy = "pull"` a cap of 20% gave up to 28%. At 50 kbps it gave 25%, and at 20 kbps 99.8%.

**Cause.** Pull has no rests. On a very slow radio, the talk that cannot be paced is more than the cap.

**Fix.** A config or a scenario is refused if it has a cap with `pull`, or a cap that leaves under 20 kbps. Nobody needs either.

**Tests.** `a_cap_that_could_not_be_kept_is_refused` and `mistakes_are_named_with_their_place`.

**Cost.** A station with such a config does not start until it is corrected.

**Also refused: `unicast` on a channel.** An independent check found 38 and 40% under a cap of 0.2. It is refused for the reason that `pull` is: it has no rests, so the senders that a radio senses add up
without limit, and no boat can count those. Nobody needs it. It is for links, and on a channel it sends every listener a copy of its own. `a_cap_with_unicast_on_a_channel_is_refused_or_kept` is the test.

**No longer refused: a channel under 40 kbps.** At 25 kbps under 0.8 a radio was 99.7% busy. That was the probe's pings, and [is fixed](Y2-a-crowd-on-a-slow-channel-breaks-the-cap.md): 13 boats now reach 33%, and 303 reach 68%.
`a_cap_on_a_very_slow_radio_is_refused_or_kept` is the test.

**300 boats at 500 kbps** reached 25% under 0.2. That was Y2's flooded reports, and is now 18%.

**A probe keeps no rests.** Its case has held on 248 seeds since the other fixes. A probe has under half of the cap, so it takes a schedule nearby to break that. A station that is in a live one begins no probe,
and one that only senses it is [E3's open case](E3-two-schedules.md).

**What the least cap costs.** With 20 kbps left on a channel, 300 kB reaches 13 boats over three hops in 33 to 37 minutes, or 41 just after they start. The spells may fill only a third of so scant a cap,
since a few frames more would break it. That is slow, and no stall: see [E12](E12-the-15-minutes.md).

**An independent check** played 30 boats at 21, 25 and 40 kbps, and the probe's case and the 300 boats' on five dice each. It held. The probe's case is `found/a-probe-fails-under-a-cap`.
