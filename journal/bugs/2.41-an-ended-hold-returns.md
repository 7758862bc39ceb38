# 2.41: a crew's hold that ran out under 0.2.0 comes back

**Found by** an independent check of upgrades at sea.

**How it showed.** The crew took a hold under the new program, and it ran out under 0.2.0. After a reboot the new
program held the boat for nearly the whole length again.

**Cause.** The fix of 2.4 saves the time that is left, and `Lease::run_down` in `crates/driftnet/src/daemon/lease.rs`
trusts it after a reboot. The daemon of 0.2.0 never runs it down.

**Fix.** Each daemon leaves a file that 0.2.0 clears away as a draft. If that is gone after a reboot, nobody has saved the
time that was left, and the wall clock says how much has passed. Otherwise no wall clock has a say, since a wrong one
would end a confirmed hold. To end the hold outright would have been simpler, but the packaged `recover` also clears
drafts, at every boot.

**Tests.** `a_hold_that_ran_out_under_the_last_release_stays_ended_after_a_reboot`. The wall clock also jumps by a day in
`a_reboot_neither_ends_a_hold_nor_renews_it`.

**Cost.** After 0.2.0 has opened the data folder, a clock that jumps forward across a reboot shortens a hold, and one that
falls back lets it return. Under 0.2.0 alone, every reboot ends it.
