# A dip in the soak makes a later storm recall a good release

**Found by** an independent check of the verdict, on real daemons.

**How it showed.** A version scored 0.93 for 0.95, and each boat dipped to 0.90 for a few seconds of its soak. The stage
passed. Two minutes later a storm covered the fleet, and shore recalled the version.

**Cause.** A fall ends only within half a drop of the baseline (`verdict`, `logbook/fall.rs`), so the storm had the
dip's date.

**Fix.** None has been tried.

**Test.** `a_dip_in_the_soak_does_not_date_a_later_storm`, in `verdict`, `open_bugs`, is an expected failure.
