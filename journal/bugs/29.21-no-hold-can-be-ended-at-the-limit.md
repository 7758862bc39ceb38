# 29.21: after 2,000 separate holds, none can be ended

**Found by** an independent check at the limits.

**Seen.** At the limit, shore also refused to end or renew one boat's hold, and to ask for its log.

**Cause.** The standing orders were counted before shore knew which of them the new one replaces.

**Fix.** Only a hold that would add to more than 2,000 is refused. An end and a request for logs never are.

**Tests.** `at_the_limit_of_holds_only_an_order_that_adds_one_is_refused`.

**Cost.** Ends can take the list past 2,000, to at most one for each boat and track.
