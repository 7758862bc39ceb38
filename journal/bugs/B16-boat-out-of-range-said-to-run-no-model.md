# B16: a boat that left range was said to run no model

**How it showed.** A canary left range while it loaded. Five minutes later shore sent "Running no model", though it ran the version.

**Cause.** The five minutes were timed on one stale report.

**Fix.** It takes two reports that far apart. Shore polls a boat when the second is due, so the notification comes about as soon as before. `fleet_unconfirmed` counts by the same rule.

**Test.** `only_a_boat_that_goes_on_saying_so_has_no_model`.

**Cost.** A poll. `fleet_unconfirmed` no longer counts a boat in an ordinary change of version, and its rule waits ten minutes in place of fifteen.

**An independent check** kept a boat away for 50 minutes after it had said that it was loading, and it was not said to have no model. If its first report on returning is of loading too, those are two reports, and it is, until its next.

**That is mended.** A report that comes over 90 s too late for the poll begins the five minutes again, once (`a_boat_that_was_away_between_two_loads_is_not_said_to_have_no_model`). So a boat that does have no model, and was away, is told of five minutes later.
