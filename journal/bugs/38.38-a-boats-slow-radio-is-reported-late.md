# 38.38: a boat's slow radio raises no alert while the boat downloads (open)

**Found by** an independent check of deliveries beside other traffic, on real daemons.

**Seen.** A boat whose radio was far under its stated rate raised no `slow_radio` during the delivery, and logged nothing, in 3 runs of 3. Shore's own radio raises it.

**Cause.** The finding waits until the boat may send a report of its priority, which it may not while it downloads. That may also be why
[14.151](14.151-a-slow-link-raises-no-alert.md) still shows on real daemons.

**Not tried.** The finding could be logged at once, and sent at a higher priority.

**Test.** None yet for a channel. `a_link_far_below_its_rate_raises_no_alert` is expected to fail.
