# A rollback of the version before excuses a collapse in the soak

**Found by** an independent check of the verdict, on real daemons.

**How it showed.** Version 2 scored 0.93 for 0.95, and passed. Version 3 went to every boat, and the operator rolled
back 2. In its soak 3 fell to 0.10, and shore only raised an alert.

**Cause.** When [fix 6.21](6.21-a-fix-hides-behind-a-release-for-everyone.md) took a baseline back by as little as half
a drop, it said that the boat had been down before it switched. Such a fall accuses nobody, and got a new date only just
after the switch.

**Fix.** That fall begins at a whole drop, as every other does. While a boat soaks against an older version's baseline,
a fall that gets three times as deep is dated anew at any time in the soak. Other boats keep the short window, since
[entry 312](../312-a-boat-remembers-each-version.md) found that a wider rule recalls good releases.

**Test.** `a_rollback_of_the_version_before_excuses_no_fall_in_the_soak`, in `verdict`, `a_boat_remembers_each_version`.
It fails without the fix.

**Cost.** A storm that triples in such a soak counts against the release, as one that begins in a soak does. This was
not measured.

**What is left.** If the rolled-back version had lost a whole drop after its own soak, a further fall to less than three
times that depth does not count against the new version.
