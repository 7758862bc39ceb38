# A sick fix is not recalled if its predecessor was rolled back while it waited

**Found by** an independent check of the manual, on real daemons.

**How it showed.** Six boats had just loaded version 2 when version 3 was staged on three of them, to wait for the night.
Version 2 was rolled back. Version 3 then halved the score, and shore said for ever that it had "no other boat's word to compare".

**Cause.** The stage came while version 2 was still settling, so every baseline was open and empty. A switch closed each baseline
that had not been measured on the version that was left. The canaries opened theirs again, by a rule for a boat's own stage. The
controls' stayed closed and empty. The first guess, that the two sides' new baselines were of different times, was wrong.

**Fix.** A switch in either direction leaves an empty baseline open if its release is still ahead of the boat. One of a release that
the boat has reached is closed as before, since it would otherwise be measured on that release.

**Test.** `a_revert_before_the_first_sample_costs_no_control_its_baseline`, in `verdict`.

**Cost.** None is known.
