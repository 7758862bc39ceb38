# Earlier power cuts excused a release's crashes for ever

**Found by** a comparison of the tests with those of 0.1.0 (entry 107).

**How it showed.** Power cuts restarted every boat before a stage, and then ended. The release went on restarting the
boats that ran it. Where the lots could not decide, it was never recalled.

**Cause.** The plain rule left out every boat that had had faults before it switched, whatever the other boats showed.

**Fix.** Such a boat counts once two boats on the old version, which had faults too, have none.

**Tests.** `earlier_power_cuts_excuse_crashes_only_while_the_boats_on_the_old_version_have_them_too`, in `verdict`, which
fails without the fix.

**Cost.** None was measured. The random stories have no power cuts that end.

**What is left.** With fewer than two boats on the old version, nothing shows that the cuts have ended, and shore alerts.
`a_release_that_restarts_its_boats_is_recalled_though_power_cuts_did_until_it_came` is expected to fail. Its events are
exactly those of the second story of `cuts_that_were_over_excuse_a_few_more_and_those_that_were_not_excuse_any_number`,
which forbids a recall, so no verdict passes both.
