# One unheard boat held up a recall for 25 minutes

**Found by** a trace of swarm seed 30138853, which settled late.

**How it showed.** Eleven of twelve boats fell from 0.95 to 0.50 in the soak of a stage for everyone. Shore called that a
doubt for a quarter of an hour.

**Cause.** The twelfth had last been heard on the old version. It was therefore the only control, and the rule waited for
its word until it counted as away.

**Fix.** Once nearly all the staged boats have switched, the rest are controls only while their reports are fresh.

**Tests.** `a_boat_that_was_last_heard_on_the_old_version_holds_up_no_recall_of_a_stage_for_everyone`, in `verdict`.

**Cost.** A storm in that soak recalls a good release, as it does when every boat is heard.

**What is left.** If the boats that are not staged are all cut off, shore holds and alerts until it hears a third of them.
`canaries_that_fell_in_a_storm_recall_nothing_while_the_other_boats_are_cut_off` has the same reports and a good release,
and a captured relay can bring them about at will.
`a_sick_release_is_recalled_while_all_other_boats_are_cut_off` is expected to fail.
