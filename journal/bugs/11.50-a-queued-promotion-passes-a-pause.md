# 11.50: a queued promotion is signed after a confirmed pause

**Found by** an independent check of recorded histories.

**Seen.** `promote` waited behind another stage at a slow signer. A pause was confirmed half a second later, and 100% was signed all the same.

**Cause.** [The queue](../276-one-queue-of-orders.md) compared dates, in whole seconds, for any order that it had not begun. That stood in for "shore may not yet have read what came before", which is never so at a lone shore.

**Fix.** The queue asks that very question. It goes by dates only at one of several shores, and only until the first read of etcd after the order came.

**Tests.** `a_pause_in_the_same_second_refuses_a_promotion_that_waits_behind_another`.

**Left.** A pause at another shore, in the same second as the order and ahead of that read, still counts as the earlier of the two.
