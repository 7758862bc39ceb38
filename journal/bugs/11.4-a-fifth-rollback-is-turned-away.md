# A token's fifth rollback is turned away

**Found by** an independent check of the clients and connectors.

**How it showed.** With a signer that took 20 s, one token rolled back five versions at once. One got HTTP 429, and
stayed live.

**Cause.** The urgent lane had four turns and a wait of 10 s, like the others. Greetings and revocations shared it.

**Fix.** The urgent lane has a turn for every connection, and no limit on the wait. The two questions with which
`driftnet rollback` begins have a lane of their own, which turns nobody away either.

**Not taken.** With no bound at all, one token could use up the threads that its own revocation needs.

**Tests.** `no_rollback_is_turned_away_while_its_tokens_others_await_the_signer`, in `daemons`.

**Cost.** One token can keep 64 threads waiting for the signer.
