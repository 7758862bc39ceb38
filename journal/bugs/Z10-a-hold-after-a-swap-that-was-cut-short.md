# Z10: a hold is granted while a swap that was cut short stands

**Seen.** By an independent check of [V1's fix](V1-a-hold-after-a-hung-swap.md), on real daemons. The daemon was killed in the `activate` of version 2, and restarted alone. `hold` was granted, and said that only a rollback would change the model.
`current` led to version 2 for 20 s more, so a detector that restarted would have loaded it. The daemon then loaded version 1, under the hold.

**Cause.** `hold` looks only at a change that is under way, and the first load has not begun.

**Fix.** `hold` is refused while the detector may have a version that it never confirmed. That covers a failed `activate` too. A hold from an earlier run is taken up regardless.

**Test.** `no_hold_is_granted_while_a_swap_that_was_cut_short_stands`.

**Cost.** After such a start, `hold` fails until the old version has loaded: for 20 s on a boat that is alone.

**An independent check** read the fix for its edges, and found nothing. It ran only the tests that there were.
