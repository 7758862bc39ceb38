# 21.34: a gateway takes a revoked shore for its uplink

This bug is open, and no fix was attempted.

**Found by** an independent check of key rotation.

**How it showed.** After `revoke shore`, the old shore stayed on at its backhaul address. The gateway had the
revocation, yet after 150 s the new shore, one radio hop away, had no report of it. A second boat's reports did arrive.
The old shore got new records and some reports, but no model.

**Cause,** from reading the code. `crates/shore/src/station/boat.rs` and `crates/node/src/node/backhaul.rs` end reports
at the gateway whenever any shore is connected, revoked or not.

**Did a recent fix cause it?** No. 0.2.0 does the same, and the fix of 21.7 does not cover it.

**What a fix might be.** A gateway could close and refuse a connection to a shore that it knows to be revoked, so that
its reports go by radio.

**Test.** `a_gateway_reports_to_a_revoked_shore`, in `verify/open-bugs/test_withdrawals.py`, is expected to fail, and is
marked as slow. In its first run, the new shore had no report of the second boat either.
