# E9: two settings broke the cap, and are now refused

**Seen.** With `strategy = "pull"` a cap of 20% gave up to 28%. At 50 kbps it gave 25%, and at 20 kbps 99.8%.

**Cause.** Pull has no rests. On a very slow radio, the talk that cannot be paced is more than the cap.

**Fix.** A config or a scenario is refused if it has a cap with `pull`, or a cap that leaves under 20 kbps. Nobody needs either.

**Tests.** `a_cap_that_could_not_be_kept_is_refused` and `mistakes_are_named_with_their_place`.

**Cost.** A station with such a config does not start until it is corrected.

**Still open.** A probe keeps no rests, and 300 boats at 500 kbps can be over a cap of 0.2. Their cases are in `verify/known-bugs`.
