# A withdrawal refuses a carried rollback

**Found by.** An independent check of backup, restore and keys.

**How it showed.** An island that had missed a withdrawal refused the bundle of a rollback, and kept the bad model.

**Cause.** `import` asked about every rotation, even one that another station had accepted. The reader also refused the
rollback of a withdrawn release.

**Fix.** `import` asks only about a file from the fleet's folder, and otherwise warns. The rollback of a withdrawn
release is passed over, unless a live release has its number.

**Test.** `an_island_takes_a_rollback_with_the_withdrawal_that_it_missed`,
`a_rollback_is_not_confirmed_while_a_later_release_has_its_number`.

**Cost.** An export brings its rotations in without `--withdraw`, as the radio would.
