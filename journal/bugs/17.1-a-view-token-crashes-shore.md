# 17.1: one request with a `view` token ends shore

**Seen.** By an independent check of the connectors, with a soak of `18446744073709551615s 1000ms`.

**Cause.** Three things met. The library that parses durations panics on that sum, bodies were parsed before the role
was checked, and any panic ended the daemon.

**Fix.** Each is removed. One bounded function reads every duration, in configs and key files too. A route can get its
caller only by naming a role, which is checked before the path, the query or the body. A panic in a request's own work
ends that request. The route behind `--shore` must still decode its message to learn which role it needs, and a panic on
the protocol loop still ends the daemon, so a test sends extreme values in every field of each order that has options.

**Test.** `no_extreme_value_in_an_order_makes_shore_panic`, `the_role_is_checked_before_anything_is_parsed` and
`no_duration_overflows_a_clock`. No test makes a request panic, since no input is known that does.

**Cost.** A number in a duration has ten digits at most, and a duration counts as a hundred years at most.
