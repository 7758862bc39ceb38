# 27.13: a cut-off shore refuses a valid token's rollback after any revocation

**Seen.** It was a known fault, which an independent check showed again. One shore lost its backhaul, another revoked an
unrelated token, and the first then answered a rollback with 503.

**Cause.** The checkpoint says that a token was revoked, and not which.

**Fix.** The postscript to each checkpoint names the last 16 revocations. A shore that has the entry before those knows
all that it lacks. It refuses just those tokens, also for an order that is waiting already, and takes the others. The
answer is worked out when the log, the checkpoint or the postscript changes, since the daemon asks at every turn of its
loop.

**Test.** `it_takes_a_valid_tokens_rollback_once_the_boats_have_named_what_it_lacks`, and
`the_boats_name_sixteen_revocations_to_a_cut_off_shore_and_no_more`.

**Cost.** Beyond 16 revocations, after a new volume of the log, or through boats on 0.4.0, which carry no postscript, such
a shore still answers 503.
