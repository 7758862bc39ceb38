# E9: two settings broke the cap, and are now refused

**Seen.** With `strategy = "pull"` a cap of 20% gave up to 28%. At 50 kbps it gave 25%, and at 20 kbps 99.8%.

**Cause.** Pull has no rests. On a very slow radio, the talk that cannot be paced is more than the cap.

**Fix.** A config or a scenario is refused if it has a cap with `pull`, or a cap that leaves under 20 kbps. Nobody needs either.

**Tests.** `a_cap_that_could_not_be_kept_is_refused` and `mistakes_are_named_with_their_place`.

**Cost.** A station with such a config does not start until it is corrected.

**Still open.** A probe keeps no rests, and 300 boats at 500 kbps can be over a cap of 0.2. Their cases are in `verify/known-bugs`.
The probe's has held on 248 seeds since the other fixes. Nothing was done about its cause, so it stays.

**An independent check** found two more settings that cannot keep the cap. They are now refused too, the first as any channel under 40 kbps.
- At 25 kbps a cap of 0.8 leaves 20 kbps, and a radio among 13 boats on a channel was 99.7% busy on 11 runs of 11. Every probe fails there, so it is pull that sends. 40 kbps under 0.5 kept its cap, and so did links.
- `strategy = "unicast"` on a channel has no rests either: 38 and 40% under a cap of 0.2.

`a_cap_on_a_very_slow_radio_is_refused_or_kept` and `a_cap_with_unicast_on_a_channel_is_refused_or_kept` are the tests.
On a channel with only 20 kbps left, 300 kB had not reached all of 13 boats after 40 minutes, at any of the three rates. At 100 kbps it had not before the fix either.
