# 10.8: an odd reply from etcd could pass for an empty log

**Found by** a review of the design. It was never seen with a real etcd.

**Cause.** The client indexed untyped JSON, where a missing field read as an empty list. It also ignored the answer to a renewal of the lease, so a lease that had just lapsed still counted.

**Fix.** Replies are structs. Only what etcd leaves out when it is zero or empty may be missing, and a read must give as many keys as it counts. A renewal counts only if it gives the lease time.

**Tests.** `only_a_whole_answer_says_that_a_key_is_absent` and `a_lease_is_renewed_only_if_etcd_gives_it_time`.

**Cost.** None.
