# 14.9: an expired certificate passes `doctor`

**Seen.** By an independent check of the connectors.

**Cause.** Nothing read the dates.

**Fix.** `doctor` and shore's start ask the TLS library what a client would say of them. Shore still serves, since its
own clock may be what is wrong.

**Test.** `a_certificate_that_is_out_of_date`.

**Cost.** None.
