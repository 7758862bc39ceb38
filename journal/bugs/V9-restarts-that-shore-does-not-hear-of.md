# V9: shore did not hear of quick restarts (fixed, except for far boats that last only seconds)

**Seen.** By an independent check of [V7's fix](V7-a-far-boat-that-keeps-restarting.md), in the lab, with twelve boats.

- Every boat restarted each 8 s, before a good release came and after. It was recalled.
- Version 2 went to all, and version 3 to one boat. Every boat then kept restarting, for 20 minutes. Beyond a relay, version 2 was recalled only as the restarts ended.

**Cause.** Shore counts restarts from reports. Only a boat that last ran the version on trial reported a start at once. Any other waits 5 to 20 s, and out of shore's range for its [first load](Z16-a-neighbour-that-knows-no-better.md) too.
So shore missed the restarts on an older version. In the first story it then took those on the new version for new.

**Fix.** Those other boats send a start notice as soon as they have a way to shore. It is a report with serial number 0, which names the version that the boat last ran.
Shore counts the restart, and keeps the report that it has. So a boat that has just started, and shows no fall, hides no storm.
If the notice names a newer version than that report, shore counts restarts on the newer one, and watches it.
A first attempt ignored such notices. It mended only the first story: ten of the twelve boats had not yet said that they ran version 2.

When version 2 was recalled, in seconds, before the fix and after. Each is one run of half an hour.

| Each boat lasts | Good, beside shore | Good, beyond a relay | Older, beside shore | Older, beyond a relay |
|---|---|---|---|---|
| 3 s | 238, never | never, never | never, 124 | never, 1,422 |
| 5 s | 242, never | 338, never | 1,022, 129 | 1,285, 637 |
| 8 s | 280, never | 280, never | 1,030, 137 | 1,288, 388 |
| 15 s | never, never | never, never | 214, 172 | 1,277, 397 |
| 25 s | never, never | never, never | 209, 196 | 1,105, 202 |

**Tests**, in `silence_and_restarts_hide_no_sickness`. Both failed before: `an_older_version_that_keeps_restarting_far_boats_is_recalled_though_a_newer_one_is_staged` and the next.
`a_power_cut_just_before_a_release_does_not_excuse_the_restarts_that_it_causes` guards the other side. The rows of `verdicts --seed 3` for restarts and for power did not change.

**Cost.** One more short, urgent report for each start. No layout changes, but serial number 0 has a meaning now. An older shore takes the notice for a report without a score, until the next: upgrade shore first.
When 1,000 boats all restarted during a 20 MB release, the last held it after 435 s, against 439 s before (one seed).
Quick restarts before a release now excuse as many after it, as slow ones already did. If the release does cause those, shore [cannot tell](L3-the-same-evidence.md).

**Still open.**

- Far boats that last 5 s or less get the older version recalled late. Most likely they restart before they can send the notice. `an_older_version_is_recalled_though_far_boats_last_only_three_seconds` is expected to fail.
- A fleet with no live release but the factory's sends no notices. Quick restarts from before a first release is published go unheard.

A count of starts in each report would help with both, but changes a format, and needs a write to the disk at each start. It was not tried.
The second has `a_first_release_is_not_blamed_for_quick_restarts_that_began_before_it_was_published`, which is expected to fail.

**An independent check** played the same stories before the fix and after. With shore alone, a notice replaced no fall, and counted once whether it came early, late or again: `a_start_notice_is_only_a_restart`.
Relays do not read reports, and send alarms first. It found three things.

- The fix could get a good release recalled that no boat has run. Version 2 restarted far boats each 15 s, and version 3, of 60 MB, was staged for all. Both were recalled, where before neither was.
  A notice of version 2 left each boat with no known version, and such a boat's restarts count against any stage that includes it.
  Now a notice does that only for the version that it names, and older ones. In that story version 2 alone is recalled.
  `a_release_that_no_boat_has_run_is_not_blamed_for_restarts_on_the_one_before` failed before.
- The excuse is wider than the cost above says. Three power cuts 8 s apart, the last 30 s before a release, excused sixty restarts that were 25 s apart. Shore only alerted, where before it recalled at 267 s.
  Cuts 15 s apart already did so. `quick_power_cuts_just_before_a_release_do_not_excuse_the_restarts_that_it_causes` is expected to fail.
- Boats outside a stage that restart each 8 s now look like a storm. Beside shore, a sick release was recalled at 306 s for 188. A good one that was recalled in such restarts no longer is.
