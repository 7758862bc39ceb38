# V9: shore did not hear of quick restarts (fixed, except for boats that last too briefly to be heard)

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

**An independent check** played the same stories before the fix and after. With shore alone, a notice replaced no fall, and counted once whether it came early, late or again: `a_start_notice_is_only_a_restart`.
Relays do not read reports, and send alarms first. It found three things.

- The fix could get a good release recalled that no boat has run. Version 2 restarted far boats each 15 s, and version 3, of 60 MB, was staged for all. Both were recalled, where before neither was.
  A notice of version 2 left each boat with no known version, and such a boat's restarts count against any stage that includes it.
  Now a notice does that only for the version that it names, and older ones. In that story version 2 alone is recalled.
  `a_release_that_no_boat_has_run_is_not_blamed_for_restarts_on_the_one_before` failed before.
- The excuse is wider than the cost above says. Three power cuts 8 s apart, the last 30 s before a release, excused sixty restarts that were 25 s apart. Shore only alerted, where before it recalled at 267 s.
  Cuts 15 s apart already did so.
- Boats outside a stage that restart each 8 s now look like a storm. Beside shore, a sick release was recalled at 306 s for 188. A good one that was recalled in such restarts no longer is.

## The second fix

**What was left.** Far boats that last 5 s or less seldom get a notice out: it takes a hello from shore, a list and a hello from the relay, all in one life. A fleet with no release sent none. And three cuts excused any number of restarts.

**Fix.**

- A boat keeps a count, in the file `starts`, of the starts in a row that ended before it had reported what it ran. Its notice carries the count, so one notice that gets through tells of all. Shore spreads them over the time since it last heard the boat.
- Every start sends a notice, ahead of any report, and without waiting for its records to agree. Before any release, only a start that follows a short one does. Shore counts notices from a boat that it has no report of, too.
- A boat whose last word is a notice is seldom heard. Its restarts are taken to go on for eight times as long as they are known to have, and 15 minutes at most.
- Restarts that were over when the version came excuse only four times as many. They are over once the boat has run for as long as they took, and for twice as long as between them.

Sending the notice sooner was tried alone first, and was not enough. When the older version was recalled beyond a relay, in seconds, under four sets of dice:

| Each boat lasts | With sooner notices alone | With the count |
|---|---|---|
| 1 s | never | never |
| 2 s | 879, never, 870, 1,427 | 582, 513, 495, never |
| 3 s | 1,320, 584, never, 820 | 376, 359, 363, 338 |
| 5 s | 579, 356, 410, 735 | 338, 345, 338, 344 |
| 8 s | 388, 359, 378, 376 | 363, 369, 359, 359 |

Two drafts of the count recalled good releases.

- One ended the count at the first load. A boat on the factory's version loads at once, so its restarts were counted only after a release, and seemed new.
- One took the spread times for true, and believed a notice for 15 minutes. An independent check had it recall a release for ten seconds of flickering power (V21): in 29 of 40 such stories, against 9 without the count.
  Shore now judges the rate by the spread times, and how long the restarts go on by the least that they can have taken. `ten_seconds_of_flickering_power_recall_no_good_release` failed on that draft.

In the table's story the newer version was often recalled too, after 15 minutes. Its only canary kept restarting, and the other boats had not reported for that long. At 8 s that happened in four runs of eight before the count.
Where the operator signs the stages, restarts alone now recall only if half of the other boats are heard. In three of those sixteen runs it was still recalled as the restarts ended. That is [V30](V30-a-sole-canary-as-power-cuts-end.md).

**Tests.** These three were expected to fail, and pass: `an_older_version_is_recalled_though_far_boats_last_only_three_seconds`, `a_first_release_is_not_blamed_for_quick_restarts_that_began_before_it_was_published` and
`quick_power_cuts_just_before_a_release_do_not_excuse_the_restarts_that_it_causes`. `cuts_that_were_over_excuse_a_few_more_and_those_that_were_not_excuse_any_number` and `nor_is_one_blamed_where_far_boats_lasted_three_seconds_before_it_and_after` guard the other side.
`a_start_notice_is_only_a_restart` has the counting.

**Cost.** Two small synced writes at each start, which nothing urgent waits for. If they fail, shore counts the starts that it hears. One more report for a start on the version on trial.
No layout changes: the count has the notice's `download_ms`, which an older shore ignores.
A few cuts, a pause, and then over four times as many from the moment that a good release comes now recall it, if no boat is left to add. Those are the reports of a release that restarts its boats ([L3](L3-the-same-evidence.md)).

**What was left.** A far boat that lasted one second, behind a relay that did too, got no report out at all. At two seconds it was luck. See [the third fix](#the-third-fix).

**A later check** played 36 stories in which version 2 restarted boats and version 3 reached none. They showed [V16 and V17](V16-restarts-on-the-wrong-version.md). It then attacked the count of starts, before that was merged.
Ten seconds of flickering power recalled a good release (V21): of 40 stories with a few quick cuts, 29 ended in a recall, for 9 before. Since the mend it is 9 again. Four cuts 7 s apart on every boat are still enough ([L3](L3-the-same-evidence.md)).

## The third fix

**Cause.** A notice needs shore's list and a way to shore. Both come by hellos, which are 4 s apart, and then the notice waited up to a second for the boat's next review.

**Fix.** After 16 short starts in a row, a boat hurries. It says hello within 200 ms of its start, and a neighbour answers with the list. Once it also has a way to shore, it sends its notice at once, and says hello again for the boats behind it.

When the older version was recalled beyond a relay, in seconds, under four sets of dice:

| Each boat lasts | Before | After |
|---|---|---|
| 1 s | never | 413, 367, 347, 435 |
| 2 s | 581, 512, 494, never | 380, 375, 371, 363 |
| 3 s | 376, 359, 363, 337 | the same |

Hurrying after three short starts was tried first. It recalled sooner, at 325 to 415 s. But of 48 stories with four to eight quick cuts, 12 then recalled a good release, where 9 had. With 16 it is the same 9.

**Test.** `or_only_one` was expected to fail, and passes.

**Cost.** Up to two more hellos in each such start. Under a cap none is brought forward: a start forgets what the boat has spent, so a crowd of them could break it.

**Still open.** A boat must last until four or five frames have crossed the air, one after another. One that does not is silent, and shore cannot tell that from an outage ([L3](L3-the-same-evidence.md)). `or_a_tenth_of_one` is expected to fail.
Under a cap, boats that last a second or two still wait for the usual hellos.

**An independent check** restarted 60 or 100 boats together every two or three seconds, 45 times, on radios of 100 and 250 kbps. A rollback in the midst of it reached every boat within 1.2 s, as before (18 runs). `or_only_one` fails with the hurry taken out.
