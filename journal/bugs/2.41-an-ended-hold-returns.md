# 2.41: a crew's hold that ran out under 0.2.0 comes back

This bug is open, and no fix was attempted.

**Found by** an independent check of upgrades at sea.

**How it showed.** The crew took a hold under the new program, and it ran out under 0.2.0. After a reboot the new
program held the boat for nearly the whole length again.

**Cause.** The fix of 2.4 saves the time that is left, and `Lease::run_down` in `crates/driftnet/src/daemon/lease.rs`
trusts it after a reboot. The daemon of 0.2.0 never runs it down.

**What a fix might be.** The lease could note that its daemon gave way to an older program, and then end with that boot.
A reboot would then cut such a hold short, as it does under 0.2.0.

**Test.** `an_ended_hold_returns_after_going_back`, in `verify/open-bugs/test_upgrades.py`, is expected to fail. It
needs `--released`.
