# Z1: a second place whose medium is missing counts as empty

**Seen.** By an independent check, on real daemons. Shore's log refused writes, so `pause` was synced only in the second place, and exited 0. Shore restarted while `second` was a link to a
medium that was not mounted. It staged the version to 100%. When the medium came back, the audit log showed the pause, and the stage after it.

**Cause.** `Remembered::read` takes a place that does not exist for an empty one, and so a link that leads nowhere. Only a place that hangs or gives errors counts as unread.

**Fix.** An empty mount point looks the same, and nothing tells either from a place that was emptied. So if shore finds its second place blank at a start, it pauses any rollout at once, and says why.
It cannot wait 30 s, as for one that is slow: it writes there itself, and the next start would find nothing amiss. Its serial numbers jump, so that new orders outrank what comes back.

**Tests.** In `a_late_second_place_undoes_no_order`: `nor_while_the_medium_that_its_link_names_is_missing`, `nor_while_nothing_is_mounted_on_its_folder` and `and_those_of_a_medium_that_was_not_mounted`.

**Cost.** A rollout needs `resume` after the second place was emptied or replaced while shore was down, or was mounted after shore started.

**An independent check** had the medium go missing twice, and found [O11](O11-a-medium-is-missing-again.md).
