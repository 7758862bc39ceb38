# V9: shore does not hear of every quick restart (open)

**Seen.** By an independent check of [V7's fix](V7-a-far-boat-that-keeps-restarting.md), in the lab, with twelve boats.

- Version 2 went to all, and version 3 to one boat. Every boat then restarted each 15 s, for 20 minutes. Beside shore, version 2 was recalled at 214 s. Beyond a relay it was at 1,277 s, as the restarts ended. Restarts each 25 s gave 209 and 1,105 s.
  With restarts each 8 s, it took 1,030 s even beside shore.
- Every boat restarted each 8 s, before a good release came and after. It was recalled, with or without V7's fix. With restarts each 15, 19 or 25 s it was not.

**Cause.** Shore counts restarts from reports. Only a boat that last ran the version on trial reports a start at once. Any other waits 5 to 20 s, and out of shore's range for its [first load](Z16-a-neighbour-that-knows-no-better.md) too.
So shore misses the restarts on an older version. In the second story it then takes those on the new version for new.

**Not tried.** An early report from every boat. One that has just started shows no fall. From the boats outside a stage, that would hide a storm for 20 s longer, which is as long as a recall takes to confirm.
A count of starts in each report would mend the second story, but changes a format.

**Tests**, expected to fail, in `silence_and_restarts_hide_no_sickness`: `an_older_version_that_keeps_restarting_far_boats_is_recalled_though_a_newer_one_is_staged` and the next.
