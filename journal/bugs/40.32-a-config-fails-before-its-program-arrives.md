# 40.32: a boat that was away gives up on a config before the program that it needs has arrived

**Seen.** By an independent check of the operator's tools, on real daemons. A program of 20 MB was rolled out, and then a
config that needs it, as the manual says. A boat that had been away got the config at once, and failed three trials of it
in 53 seconds. The program came a minute later, and the boat never tried the config again.

**Cause.** The program goes before the config only if both are waiting for their trials. A staged program that is still
being fetched is ignored, and a new program did not clear the config's failures.

**Fix.** The history of trials notes under which program the last config was tried. A daemon of another program that came by radio
disregards that config's failures, both the node's mark and the launcher's count, until it has tried the config itself.

**Not taken.** The config could wait for a staged program. But a boat in the program's holdback has none staged, and a config may
be what lets the program arrive.

**Test.** `a_config_that_has_failed_is_tried_again_under_a_new_program`.

**Cost.** A bad config that is still staged gets another trial after each new program.

**Left.** The failed trials still count against the config at shore, which recalls it if they were on most of its boats. A program of 0.4.0 or earlier
notes nothing, and a new package is not seen as a new program, so those cases still need `retry`.
