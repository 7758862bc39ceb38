# A rollback of the version before excuses a collapse in the soak

**Found by** an independent check of the verdict, on real daemons.

**How it showed.** Version 2 scored 0.93 for 0.95, and passed. Version 3 went to every boat, and the operator rolled
back 2. In its soak 3 fell to 0.10, and shore only raised an alert.

**Cause.** When [fix 6.21](6.21-a-fix-hides-behind-a-release-for-everyone.md) took a baseline back by as little as half
a drop, it said that the boat had been down before it switched. Such a fall accuses nobody, and got a new date only just
after the switch.

**Fix.** That fall begins at a whole drop, as every other does. While a boat soaks against an older version's baseline,
a fall that gets a drop deeper is dated anew at any time in the soak. Other boats keep the short window, since
[entry 312](../312-a-boat-remembers-each-version.md) found that a wider rule recalls good releases.

At first the fall had to get three times as deep. That still excused a fall from 0.80 to 0.60, if the rolled-back version
had gone from 0.95 to 0.80.

**Tests.** `a_rollback_of_the_version_before_excuses_no_fall_in_the_soak` and
`a_rollback_of_a_much_worse_version_excuses_no_further_fall`, in `verdict`. Both fail without the fix.

**Cost.** A storm that deepens in such a soak counts against the release, as one that begins in a soak does. In 450 stories
with a past among 3 boats, and as many among 12, that recalled no further good release.
