# A dip in the soak makes a later storm recall a good release

**Found by** an independent check of the verdict, on real daemons.

**How it showed.** A version scored 0.93 for 0.95, and each boat dipped to 0.90 for a few seconds of its soak. The stage
passed. Two minutes later a storm covered the fleet, and shore recalled the version.

**Cause.** A fall ends only within half a drop of the baseline (`verdict`, `logbook/fall.rs`), so the storm had the
dip's date.

**Fix.** A fall also ends once the boat has been within a drop for the long window, which is what shore calls well. Shore
could instead ignore the soak's falls once a stage has passed. That was not tried, since it would also excuse a sickness
that begins in the soak's last seconds.

**Test.** `a_dip_in_the_soak_does_not_date_a_later_storm`, in `verdict`, which fails without the fix.

**Cost.** Among 12 boats with a past, 135 of 877 sick releases were missed, for 132. Among 3 boats it was 162 for 163. A
boat on 0.2.0 still has the bug.
