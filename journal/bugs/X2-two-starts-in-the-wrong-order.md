# X2: for some seconds, a late report still replaced a newer one

**How it showed.** Shore had just restarted, and relays delivered reports from two starts of one boat, the newer first. Shore then showed the older, as just heard.
It arose by itself in two of the recorders' runs. In one, shore said for 7 s that a boat ran version 1, which it had left a minute before.

**Cause.** It was what was left of [B7](B7-late-report.md). Where the missing-report lists that two starts named did not put them in order, shore guessed that the one it heard second was the later.
Nor is a later list proof: a boat that has just started has heard none, or an old one.

**Fix.** Shore does not guess. Another start takes the row only with a report that names a list signed after shore first heard the start that it shows. It was then alive after the other began.
Until one of them proves that, the row stays as it was, with its age, and the boat is polled and awaited. The restart is counted at once.

**Tests.** In `shore_is_not_misled`: `a_late_report_does_not_replace_a_newer_one_even_until_the_poll`, `nor_does_one_that_names_a_later_list_than_the_newer` and `a_boat_whose_starts_cannot_be_put_in_order_…`.

**Cost.** If two starts of a boat are first heard under one list, the newer one's report, even an alarm, counts only after the next list: 10 s and a round trip. No format changed.

**Not chosen.** A count of starts on the boat's disk: a disk can be put back, or refuse the write.

**What is left.** A shore that signs no lists, because it stands by or lacks the rollout key, would never get that proof, and so still guesses. Such a shore steers no rollout.
`and_is_not_misled_by_a_late_report` is expected to fail.

**An independent check** found that such a shore kept to a wrong guess for good ([I5](I5-a-wrong-guess-for-good.md)). It now lasts half an hour at most. The guess itself cannot be mended at shore. A start's number is drawn at random, and with no new list a report
holds nothing that dates it. So two starts that are heard in order, and two in the reverse order of which the first is heard late, give the same bytes at the same times: the test above and `a_shore_that_signs_no_lists_still_follows_a_restart` differ only in which start is which.
