# A quick fix for a release that reached every boat is measured against it

**Found by** an independent check of releases that follow one another, on real daemons.

**How it showed.** Version 2 was staged to all and scored 0.10. Version 3 went to three canaries, and scored 0.10 too.
Version 2 was recalled, so the other boats were back at 0.95, and 38 s later shore called the canaries healthy and
signed 100%. Release 0.2.0 does the same.

**Cause.** [Fix 6.2](6.2-a-quick-fix-hides-behind-the-last.md) keeps no earlier baseline if the version in doubt is for
everyone, since the rest of the fleet goes on running it (`verdict`, `logbook/baselines.rs`). Its rollback ends that
reason, but the baseline is closed by then.

**Fix.** Once the version on which a boat took its baseline is rolled back, the boat goes back to its level from before
that version, if that was better. See [entry 312](../312-a-boat-remembers-each-version.md). The same check had a story
in which nine of twelve boats ran the sick version, and it failed when it was rerun: shore lowered the canaries'
baselines to the median of the others, which was sick too. That median leaves out the boats that have fallen, unless
fewer than two remain.

**Tests.** `a_rollback_takes_a_version_that_every_boat_ran_out_of_the_next_ones_baseline`,
`nor_do_the_other_boats_of_a_sick_release_lower_the_baseline_of_its_fix` and
`a_fix_for_every_boat_is_recalled_if_it_does_not_help_in_time`, in `verdict`, `a_boat_remembers_each_version`.

**Cost.** A release that keeps a change for the worse of a rolled-back one answers for that change.

**What is left.** While a sick version for every boat is still live, the canaries of an equally sick fix can pass, since
they are no worse than any other boat. A boat on 0.2.0 still has the bug.

The sick version stays live if it sickened after its soak and no boat was held back. A good version and a good fix in a
storm then give the same reports, so only a holdback can tell them apart, and [7.11](7.11-small-fleets-have-no-holdback.md)
and [7.12](7.12-a-newer-rollout-ends-the-holdback.md) keep one in more cases.
`a_late_sickness_of_every_boat_does_not_hide_the_same_in_its_fix` is expected to fail.
