# 19.11: a gateway whose clock is at 1970 hears no rollback

**Found by** an independent check of the operator's tools.

**How it showed.** The gateway logged "certificate not valid yet", and went on running a rolled-back model.

**Cause.** The certificates are valid from 1975, and TLS checked them by the wall clock.

**Fix.** Both ends of the backhaul check them on a fixed date, so those at sea need no change. The clients of etcd and of the API
still use the wall clock, as etcd itself does.

**Test.** `a_gateway_whose_clock_is_at_1970_hears_a_rollback`.

**Cost.** None for the certificates that `certify` writes. One made by other means, and valid only after 2001, is refused.
