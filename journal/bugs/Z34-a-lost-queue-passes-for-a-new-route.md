# Z34: a route whose queue was gone passed for a new one

**Seen.** By an independent check, on real daemons. A recall came while the webhook was down. Shore then came back with a blank `data/` beside its sound second place, or with only the route's file gone. Nobody was ever told.

**Cause.** The rest of [Z5](Z5-a-recall-from-the-second-place-is-not-told.md). A route with no file took all before its start for history, unless shore had just been restored.

**Fix.** Each route leaves an empty file in the second place. One with no queue is new only if that place answers, and has no such file. Otherwise it tells all of the recent audit log.

**Tests.** `a_route_whose_file_is_gone_is_not_taken_for_a_new_one` failed before. `one_that_is_new_tells_nothing_of_the_past` holds the other side.

**Cost.** One more file in shore's second place. After such a loss, old notifications come again, under their old ids. A new route tells them too, if that place takes over two seconds to answer.

**The case** was played again on seed 7743, and the recall was told after each of four harms to the file.

**An independent check** saw the recall told after `data/` was emptied, and after a second kill. It was not told where the file was gone and the second place was an empty mount point too. That looks just as a new route does.

**That stays open.** `a_recall_is_told_even_if_the_queue_and_the_second_place_are_both_gone` is expected to fail. No mend was built. The recall is still in the audit log.
