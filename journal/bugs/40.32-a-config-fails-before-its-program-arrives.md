# 40.32: a boat that was away gives up on a config before the program that it needs has arrived

**Seen.** By an independent check of the operator's tools, on real daemons. A program of 20 MB was rolled out, and then a
config that needs it, as the manual says. A boat that had been away got the config at once, and failed three trials of it
in 53 seconds. The program came a minute later, and the boat never tried the config again. `retry` is the way out.

**Cause.** The program goes before the config only if both are waiting for their trials. A staged program that is still
being fetched is ignored, and a new program does not clear the config's failures.

**What could fix it.** A config's failures could count only against the program under which they happened. Having the
config wait for a staged program is not enough, since a boat in the program's holdback has none staged, and a config may
be what lets the program arrive. This has not been tried.

**Test.** `a_late_boat_gives_up_on_a_config_before_its_program_arrives` in `verify/open-bugs`, which is expected to fail.
