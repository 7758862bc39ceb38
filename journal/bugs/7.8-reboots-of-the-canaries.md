# Three reboots of the canaries recalled a good release

**Found by** a comparison of the tests with those of 0.1.0 (entry 107).

**How it showed.** The canaries, and no other boats, lost power three times. The release was recalled for good. Version
0.1.0 drew a few more boats, and went on.

**Cause.** The lots assume that nothing but the release knows which boats were drawn. People know it too.

**Fix.** Crashes of one lot count only once another lot has them. If they end, and a later lot runs two soaks without
them, they are forgotten. See [entry 307](../307-a-fresh-lot-confirms-a-fault.md).

**Tests.** `reboots_of_the_canaries_cost_a_good_release_one_more_lot`, in `parts`. Four stories of
`silence_and_restarts_hide_no_sickness`, in `sim`, strike the canaries again as they did in 0.1.0. All five fail without
the fix.

**Cost.** A release that does crash its boats reaches up to 16 more of them.

**What is left.** With no further stage planned there is no fresh lot, and crashes of drawn boats recall. A squall over
the only three canaries has the reports of a sick release, so `a_squall_over_the_only_three_canaries_recalls_nothing` is
expected to fail.
