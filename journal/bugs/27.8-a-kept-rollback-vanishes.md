# 27.8: a kept rollback vanishes if the signer fails once

**Seen.** By a review of the design, and then by an independent check. A lone shore restarted with no boat in range, and
told a token's holder that it kept the rollback. The boats came back, the signer failed once, and nothing was signed,
entered or raised.

**Cause.** The kept rollback went on under a ticket for which nobody waited, and the daemon dropped its refusal. The same
happened to a rollback whose command had left while the signer was slow. Beyond 64 kept rollbacks, even repeats of one,
the next was refused.

**Fix.** The desk has one list of the rollbacks under way, and knows whether anyone still waits for each. One that is
unattended is tried until the signer signs it, and no stage of its version passes meanwhile. Any other refusal of it is
caught where answers leave shore, and goes into the log as the alert `rollback_refused`. The daemon tells shore when a
command has left, and the web server hangs up on the station when its own caller has. Repeats count once, and only
rollbacks of versions that shore does not know have a limit, which is 64 for each token.

**What else was tried or considered.** Keeping every rollback that the signer fails would have been simpler. But a command
that is refused goes on to the next shore, whose signer may work, and one that is told to wait does not. So a caller who
is still there gets the refusal.

**Test.** `a_kept_rollback_is_tried_until_the_signer_signs_it`,
`and_so_is_one_whose_caller_has_left_and_no_stage_passes_it`,
`a_kept_rollback_that_is_refused_raises_an_alert_until_it_is_given_again`, and
`no_other_rollback_takes_the_room_of_one_that_is_to_be_kept`.

**Cost.** A new alert. A restart of shore still ends a kept rollback, as its caller is told.
