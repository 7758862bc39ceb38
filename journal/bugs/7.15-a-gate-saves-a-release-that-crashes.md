# A gate or a pause saved a release that crashed its canaries

**Found by** an audit of the promises, and the stories with a past.

**How it showed.** Under a gate, all 27 canaries crashed every minute or two for 80 minutes, and shore only alerted.

**Cause.** Crashes need [a fresh lot](../307-a-fresh-lot-confirms-a-fault.md), since someone may have rebooted the
canaries, and a gate forbids one.

**Fix.** Reboots by hand come to an end, and a release's crashes do not. Shore still holds and alerts at first. It recalls
once most of the accusing boats were drawn by lot, have crashed six times, and still crash 15 minutes after their stage.

**Test.** `neither_a_gate_nor_a_pause_saves_a_release_that_keeps_crashing_its_canaries`, in `parts`, which fails without
the fix. The five such releases among 900 boats on seed 5001 no longer need a person.

**Cost.** Someone who goes on power-cycling the drawn canaries for that long recalls a good release.

**What is left.** The recall is still later than with no gate. Pinned canaries that crash, and a few that go silent, still
wait for the operator: a shared power supply or a call to port gives the same reports.
`under_a_gate_or_a_pause_they_hold_the_stage_and_alert` has the good release, and
`nor_one_that_keeps_crashing_pinned_canaries` is expected to fail.
