# 14.151: a link far below its rate raised no alert

**Found by** an independent check of the radio, in which one of three such links was logged.

**Seen.** A link that carries a small part of `radio.rate` makes a delivery of seconds take many minutes. Shore showed the progress, and raised no alert.

**Cause.** Only the receiving boat times its provider, and it only logged `slower_than_rate`. No report had a field for that.

**Fix.** A boat whose downloads have come at under an eighth of the rate for 45 s on end signs a statement, which travels as a report does. Shore then raises
`slow_radio`. A fade or a provider that fails makes only a short run of such samples.

**Test.** `and_so_do_such_links`, in `sim`. `a_link_far_below_its_rate_raises_no_alert`, among the slow tests of `verify/open-bugs`, shows the case on real daemons.

**Cost.** One statement of about 80 bytes from each such boat, at most every 400 s.
