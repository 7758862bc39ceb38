# X2: for some seconds, a late report still replaced a newer one

**How it showed.** Shore had just restarted, and relays delivered reports from two starts of one boat, the newer first. Shore then showed the older, as just heard.
It arose by itself in two of the recorders' runs. In one, shore said for 7 s that a boat ran version 1, which it had left a minute before.

**Cause.** It was what was left of [B7](B7-late-report.md). Where the missing-report lists that two starts named did not put them in order, shore guessed that the one it heard second was the later.
Nor is a later list proof: a boat that has just started has heard none, or an old one.

**Fix.** Shore does not guess. Another start takes the row only with a report that names a list signed after shore first heard the start that it shows. It was then alive after the other began.
Until one of them proves that, the row stays as it was, with its age, and the boat is polled and awaited. The restart is counted at once.

**Tests.** In `shore_is_not_misled`: `a_late_report_does_not_replace_a_newer_one_even_until_the_poll`, `nor_does_one_that_names_a_later_list_than_the_newer` and `a_boat_whose_starts_cannot_be_put_in_order_…`.

**Cost.** If two starts of a boat are first heard under one list, the newer one's report, even an alarm, counts only after the next list: 10 s and a round trip. No format changed.

**What was left.** A shore that lacks the rollout key signs no lists. It would never get that proof, and so still guessed, until [the fifth attempt](#the-fifth-a-question).
A shore that stands by was once named here too. But it takes no reports, so its rows only age: `a_shore_that_stands_by_takes_no_report`.

**An independent check** found that such a shore kept to a wrong guess for good ([I5](I5-a-wrong-guess-for-good.md)). It then lasted half an hour at most. The guess itself could not be mended at shore alone. A start's number is drawn at random, and with no new list a report
holds nothing that dates it. So two starts that are heard in order, and two in the reverse order of which the first is heard late, give the same bytes at the same times: `and_is_not_misled_by_a_late_report` and `a_shore_that_signs_no_lists_still_follows_a_restart` differed only in which start is which.


## Four attempts at what was left

Each was built, run against `shore_is_not_misled` and `shore_alerts_and_audits`, and taken out again. Five more cases were written for the trial, and not kept: two late reports in a row; a restart with an hour of
heartbeats; a disk that is put back, with its reports in either order; and a clone at a shore that leads.

| What was built | The late report | Why it was not kept |
|---|---|---|
| Ask for proof as the leader does, dating reports by any list that shore overhears. Until then the row stays, with its age | Refused | With no other shore there is no new list. The row still showed the old start after an hour of heartbeats from the new. `a_shore_that_signs_no_lists_still_follows_a_restart` fails |
| Another start takes the row only with its second report in a row | Refused | Two late reports mislead it as one did. A true restart shows a report later, and the same test fails |
| Order starts by what only grows: the list, the version on trial, the newest version | Taken | All three are equal across a plain restart. No case changed |
| The boat counts its starts in a file, and sends the count as its start's number. Shore refuses one that is up to 16 behind. No report's format changes | Refused, and no older test in those two files fails | Two copies of a disk count alike, so **a shore that leads no longer saw a clone**. With a disk that was put back, shore showed the older start in both orders. The guess did so in one |

**No form of report can mend it.** A boat has no clock that it can trust, and its disk may refuse a write or be put back. So two starts can find the same disk and hear the same frames. What each says then depends only
on its own lots and samples, and either could have come first. Shore gets the same bytes at the same times from "A, then B" as from "B, then A, with B's report late". If it shows B, it is wrong in the second story.
If it keeps A, it does not follow the restart in the first.

## The fifth: a question

**Fix.** Shore keeps A, and asks for something fresh. Without the rollout key it signs a [question](../../docs/internals/wire.md#reports) with its station key, which every station passes on. It names each boat whose row is not proved, even one
that shore has heard only once. The boat answers with one more report, which names the question where it would name a list. That dates a start as a list does, so one rule now serves every shore, and the guesses are gone.

Such a shore had two more faults, which were found by reading. If a rotation took its key while it ran, it ignored for good each boat that restarted, since that could name no list. And it never believed that a stopped detector ran again.

**Tests.** In `shore_is_not_misled`: `and_is_not_misled_by_a_late_report`, which was expected to fail, and the four after it. `only_shore_may_ask_a_question`. On real daemons,
`a_shore_that_was_not_given_the_new_rollout_key_follows_a_far_boats_restarts`.
`a_shore_that_signs_no_lists_still_follows_a_restart` was replaced. It allowed no round trip, and by the proof above no program could pass both it and the first. It now allows shore two seconds to ask, and one answer.

**Cost.** A new statement and a new message. No report's format changed, and a shore that has the key sends nothing new. At one that lacks it:

- A restart shows a round trip later. Until then the row is the old start's, with its age, as at any shore. If a late report is the first that shore hears of a boat, it stands for two questions.
- Each start of a boat or of shore costs a boat a report more, or a few. In the lab, the archipelago's 1,000 boats all restarted at once. Shore had proved every row within 80 s of the first report on a channel, with six questions, and within 60 s on links, with five (one run each).
- A boat with an older program never answers, nor does one that only such boats can reach. Its row then only ages.
- Shore's station key can now make boats report. It could not before. Revoking shore ends that.

**Not chosen.** To let the station key sign the lists themselves. If such a list could outrank the rollout key's, a rotation would no longer stop a thief. If it could not, one old list at sea would silence it for good.

**A later check** played 150 random stories with shore alone, and as many at a shore with the key. The boat restarted, its reports were lost, repeated or up to 150 s late, and shore restarted too. A running shore never went back to an older start, each story ended on the right one, and none saw a clone.
