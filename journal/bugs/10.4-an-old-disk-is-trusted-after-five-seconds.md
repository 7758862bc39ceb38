# 10.4: a shore that could not reach etcd trusted the tokens on its disk

**Found by** the outside check, as what was left of its finding X.

**Seen.** A shore that was off during a revocation, or came back on an old disk, accepted the token if etcd did not answer within five seconds of its start.

**Cause.** A timer stood in for the reading of the log. An empty log also counted as read.

**Fix.** One of several shores answers every token with 503 until it has read a complete shared log to its end, and [most shores have joined a refilled one](../281-when-a-token-is-trusted.md).
`token list` and all other commands work at the shore itself meanwhile.

**Tests.** `a_shore_that_is_first_on_an_emptied_log_revives_no_token` and `a_shore_takes_no_token_until_it_has_read_the_log_however_long_that_takes`. `an_order_passes_over_a_shore_that_answers_but_has_no_majority` used a token at a shore that had started without etcd.
It now cuts a running shore off, and then checks that a restart there refuses the token.

**Cost.** A shore that starts while etcd is out of its reach serves no token, even for a rollback. Someone must log in to it, or use a shore that has kept running.
