# X2: for some seconds, a late report still replaced a newer one

**How it showed.** Shore had just restarted, and relays delivered reports from two starts of one boat, the newer first. Shore then showed the older, as just heard.
It arose by itself in two of the recorders' runs. In one, shore said for 7 s that a boat ran version 1, which it had left a minute before.

**Cause.** It was what was left of [B7](B7-late-report.md). Where the missing-report lists that two starts named did not put them in order, shore guessed that the one it heard second was the later.
Nor is a later list proof: a boat that has just started has heard none, or an old one.

**Fix.** Shore does not guess. Another start takes the row only with a report that names a list signed after shore first heard the start that it shows. It was then alive after the other began.
Until one of them proves that, the row stays as it was, with its age, and the boat is polled and awaited. The restart is counted at once.

**Tests.** In `shore_is_not_misled`: `a_late_report_does_not_replace_a_newer_one_even_until_the_poll`, `nor_does_one_that_names_a_later_list_than_the_newer` and `a_boat_whose_starts_cannot_be_put_in_order_…`.

**Cost.** If two starts of a boat are first heard under one list, the newer one's report, even an alarm, counts only after the next list: 10 s and a round trip. No format changed.

**What is left.** A shore that lacks the rollout key signs no lists. It would never get that proof, and so still guesses. Such a shore steers no rollout.
`and_is_not_misled_by_a_late_report` is expected to fail.
A shore that stands by was once named here too. But it takes no reports, so its rows only age: `a_shore_that_stands_by_takes_no_report`.

**An independent check** found that such a shore kept to a wrong guess for good ([I5](I5-a-wrong-guess-for-good.md)). It now lasts half an hour at most. The guess itself cannot be mended at shore. A start's number is drawn at random, and with no new list a report
holds nothing that dates it. So two starts that are heard in order, and two in the reverse order of which the first is heard late, give the same bytes at the same times: the test above and `a_shore_that_signs_no_lists_still_follows_a_restart` differ only in which start is which.


## Four attempts at what is left

Each was built, run against `shore_is_not_misled` and `shore_alerts_and_audits`, and taken out again. Five more cases were written for the trial, and not kept: two late reports in a row; a restart with an hour of
heartbeats; a disk that is put back, with its reports in either order; and a clone at a shore that leads.

| What was built | The late report | Why it was not kept |
|---|---|---|
| Ask for proof as the leader does, dating reports by any list that shore overhears. Until then the row stays, with its age | Refused | With no other shore there is no new list. The row still showed the old start after an hour of heartbeats from the new. `a_shore_that_signs_no_lists_still_follows_a_restart` fails |
| Another start takes the row only with its second report in a row | Refused | Two late reports mislead it as one did. A true restart shows a report later, and the same test fails |
| Order starts by what only grows: the list, the version on trial, the newest version | Taken | All three are equal across a plain restart. No case changed |
| The boat counts its starts in a file, and sends the count as its start's number. Shore refuses one that is up to 16 behind. No report's format changes | Refused, and no older test in those two files fails | Two copies of a disk count alike, so **a shore that leads no longer saw a clone**. With a disk that was put back, shore showed the older start in both orders. Today it does so in one |

**No form of report can mend it.** A boat has no clock that it can trust, and its disk may refuse a write or be put back. So two starts can find the same disk and hear the same frames. What each says then depends only
on its own lots and samples, and either could have come first. Shore gets the same bytes at the same times from "A, then B" as from "B, then A, with B's report late". If it shows B, it is wrong in the second story.
If it keeps A, it does not follow the restart in the first.

**What that leaves.** Shore can keep A, and ask again with something fresh that the boat must sign. That is what a list is. A shore without the rollout key would need a flooded question under some other key, and a new kind of
report to answer it, at every station. That was not built. It too would fail `a_shore_that_signs_no_lists_still_follows_a_restart`, which allows no round trip, and it would let a second key make the whole fleet speak.
