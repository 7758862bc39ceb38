# V4: shore missed that its second place was another

**Seen.** By an independent check of [O11's fix](O11-a-medium-is-missing-again.md), on real daemons. In O11's story shore still staged in spite of the pause, if `data/last-second` was unreadable or corrupt,
if one `stat` of the charter failed, or if shore was killed just after its start and started again.

**Cause.** An error counted as no note, or as the same place. And the new place was noted at once, so the note could reach the disk before the pause that it called for.

**Fix.** Each look is tried three times, and a note that cannot be read counts as one of another place. Shore notes nothing until that place has answered and the data folder has answered every save.

**Tests.** `a_late_second_place_undoes_no_order::even_if_the_note_of_the_last_place_cannot_be_read` and the three after it.

**Cost.** A rollout needs `resume` after a start that could not read the note.

**An independent check** saw all four tests fail without the fix. It then made both logs refuse the pause, and every look at the charter fail. Shore staged both times: [V11](V11-a-place-is-noted-without-its-pause.md).
