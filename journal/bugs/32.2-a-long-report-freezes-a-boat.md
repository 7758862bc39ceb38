# A long report from `health` freezes a boat past a rollback

**Found by** an independent check of large inputs.

**How it showed.** `health` printed 220 kB, and the boat took 68 seconds to revert, against the 30 that are promised.

**Cause.** The protocol loop parsed the output, and did so twice. For each score the parser searched that score's heading
again, so its time grew with the square of the length.

**Fix.** The thread that ran the command parses the output once, and the loop gets the metrics. Each line's subject is worked
out once, and kept as a hash. See [871](../871-what-the-loop-may-wait-for.md).

**Test.** `the_time_of_a_parse_grows_only_in_step_with_the_output`, and `a_long_report_from_health_holds_up_no_rollback` on
real daemons.

**Cost.** None.
