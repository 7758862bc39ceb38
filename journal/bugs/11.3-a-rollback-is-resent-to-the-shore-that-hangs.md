# A rollback is sent again to the shore that did not answer

**Found by** an independent check of the clients and connectors.

**How it showed.** `rollback --shore A,B,C` exited with 7 after 30 s while only A's signer hung, and nothing was rolled
back.

**Cause.** The second try chose a shore as the first had. A still answered the greeting, and called itself fit until its
signer had failed twice.

**Fix.** The client asks each shore once, and then goes back to a silent one with the full time limit, since all may be
merely slow. A signer that fails at once had the same effect by way of a refusal, so a refused rollback goes on to the
next shore too.

**Tests.** `a_rollback_goes_on_to_the_next_shore_if_the_first_cannot_sign_it`, in `daemons`.

**Cost.** A rollback that every shore refuses is asked of each. Slow shores may each enter the same rollback.
