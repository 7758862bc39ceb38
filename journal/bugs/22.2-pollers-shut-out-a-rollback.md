# One token's pollers shut out another token's rollback from the same address

**Found by** an independent check of clients and connectors.

**How it showed.** With 200 pollers at one address, 19 of 80 rollbacks from there failed in the TLS handshake.

**Cause.** A connection belongs to its address until it has shown a token, so a full shore may close it. The command did
not try again.

**Fix.** The command greets a shore that hangs up as many as 20 times. A greeting has no effect, so that is safe. Any
other client must repeat by itself.

**Test.** `a_shore_that_hangs_up_before_it_has_seen_the_token_is_greeted_again`.

**Cost.** A port that always hangs up is reported a second later.
