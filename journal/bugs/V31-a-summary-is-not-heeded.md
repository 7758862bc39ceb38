# V31 to V33: a boat that is not heard did not heed all that summaries told it

An independent check of [A13's summary](A13-doubt-without-its-cause.md) found these on the bench.

**V31.** Only a revert passed over a version that the summary named. A start, `recover`, a failed load and a step back from a corrupt model all loaded it.
A13's fifth fix ends that, since the version now counts as rolled back everywhere. `no_fallback_is_one_that_a_summary_names` has the five ways.

**V32.** Editions are counts, and shore and an island can each sum up rollbacks that the other lacks. A boat kept only the greater, and ran a version that the other named.
It now also keeps any summary that is the first to name a release whose rollback it lacks. Test: `it_heeds_two_summaries_of_which_neither_has_the_others_versions`.
It passes on only the greatest, as before.

**V33.** With a data folder that was put back, the detector may have a version that the disk never knew. Only a rollback raised that suspicion, so with a summary alone and an `activate` that hung, `stop` never ran.
A summary now raises it too. Test: `a_suspected_version_that_only_the_summary_names_is_stopped_in_time`.

**Cost.** At most one more entry in each place for each release that is rolled back. A boat that has only the summary is under that suspicion at every start, until its first load.

Those entries are never pruned, and nor are the rollbacks that they stand in for. Each has a summary of 400 bytes at most, so a thousand rollbacks add up to about 400 kB to each place. That is reckoned, not measured.
