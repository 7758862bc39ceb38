# 14.151: a link far below its rate raises no alert (open)

**Found by** an independent check of the radio, in which one of three such links was logged.

**Seen.** A link that carries a small part of `radio.rate` makes a delivery of seconds take many minutes. Shore shows the progress, and raises no alert.

**Cause.** Only the receiving boat times its provider, and it only logs `slower_than_rate`. No report has a field for that.

**Not attempted.** Shore cannot tell a slow link from a fade, a cap or a boat that was off, so an alert on a late delivery would also fire in plain use.
A true alert needs a new field in the boats' reports. Until then `doctor`, run on the boat, measures the rate.

**Expected to fail.** `a_link_far_below_its_rate_raises_no_alert`, among the slow tests of `verify/open-bugs`.
