# I10: weather that nobody tells of hides a sick release

**How it showed.** In the runs that measured [I6](I6-promoted-as-a-storm-clears.md#the-other-boats-go-unheard). The other boats are cut off, and the weather improves by about the release's drop. The stage passes, often with no alert.
Of the 10 drops of 0.05 in 6,000 that still reached every boat there, 9 had such weather.

**Cause.** The canaries score as they did. So shore has just the reports that a good release would bring in steady weather.

**What was tried.** Only a wait for the other boats before *every* promotion can tell the two apart. With that, 1 of the 6,000 reached every boat.
But it holds every rollout whose other boats are away, and 300 good releases in 6,000 were recalled in place of 170. With no boat cut off, a promotion took 21 s longer. It was not kept, since a recall cannot be undone.

**Still open.** `unheard_weather_that_improves_by_just_the_drop_hides_no_sick_release` is expected to fail.
