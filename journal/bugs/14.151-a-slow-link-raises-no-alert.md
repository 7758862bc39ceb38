# 14.151: a link far below its rate raises no alert (partly fixed)

**Found by** an independent check of the radio, in which one of three such links was logged.

**Seen.** A link that carries a small part of `radio.rate` makes a delivery of seconds take many minutes. Shore showed the progress, and raised no alert.

**Cause.** Only the receiving boat times its provider, and it only logged `slower_than_rate`. No report had a field for that.

**Fix.** A boat whose downloads have come at under an eighth of the rate for 45 s on end signs a statement, which travels as a report does. Shore then raises
`slow_radio`. A fade or a provider that fails makes only a short run of such samples.

**Still open.** On real daemons, a link that drops all but 10 kB/s raised no alert in three minutes. That has not been traced. The simulated link queues what it cannot carry, and drops little.

**Test.** `and_so_do_such_links`, in `sim`. `a_link_far_below_its_rate_raises_no_alert`, among the slow tests of `verify/open-bugs`, is still expected to fail.

**Cost.** One statement of about 80 bytes from each such boat, at most every 400 s.
