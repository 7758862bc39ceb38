# Z1: a second place whose medium is missing counts as empty

**Seen.** By an independent check, on real daemons. Shore's log refused writes, so `pause` was synced only in the second place, and exited 0. Shore restarted while `second` was a link to a
medium that was not mounted. It staged the version to 100%. When the medium came back, the audit log showed the pause, and the stage after it.

**Cause.** `Remembered::read` takes a place that does not exist for an empty one, and so a link that leads nowhere. Only a place that hangs or gives errors counts as unread.

**Open.** No fix has been tried. `a_late_second_place_undoes_no_order::nor_while_the_medium_that_its_link_names_is_missing` is expected to fail.
