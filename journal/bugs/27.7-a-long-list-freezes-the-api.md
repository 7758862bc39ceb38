# 27.7: one order with a long list freezes the API

**Seen.** By an independent check of the API. An approval with 74,000 metrics kept the web server busy for 20 seconds, and
a rollback failed. One with 50,000 stopped the protocol loop for nine.

**Cause.** Three searches compared each metric with every other, and the limit of four was checked last.

**Fix.** Every list in an order has a limit, which the thread that decodes the order checks. The check takes each order
apart with no wildcard, so a new list does not compile without one. The search for freed boats was quadratic too, and now
uses a set.

**What else was tried or considered.** The limits could have gone into the types' own decoding. But the log stores the
same types, and an old plan that is longer must still be read.

**Test.** `each_list_may_be_as_long_as_its_limit_and_no_longer`, and
`an_order_with_a_long_list_is_refused_before_shore_decides_on_it`.

**Cost.** An order can name at most 16 metrics and 1,000 stages.
