# Rollbacks that are given at once fail on a sound token

**Found by** an independent check of the clients and connectors.

**How it showed.** Of 48 rollbacks, given eight at a time, SoftHSM refused eight. One at a time, it refused none.

**Cause.** Each request has a process of its own, and they all logged in at the same moment. Each would also have tried
a wrong PIN.

**Fix.** Requests to one key take turns. A turn ends after 3 s even if the request has not, so a call that hangs cannot
hold up a recall for its whole time limit. That made a priority for rollbacks needless: at most a stage and a warrant
are usually ahead.

**Tests.** `rollbacks_that_are_given_at_once_take_turns_on_the_token`, in `daemons`.

**Cost.** A request waits up to 3 s for each one ahead of it.
