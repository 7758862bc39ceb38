# K1: a shore that loses both places loses what only it knew

**Seen.** Shore's data folder and its second place are put back to a backup together. The audit entries since that backup are gone, and so is any record that no boat had heard.
If that was a rollback, the boats run the version on.

**Why it cannot be fixed.** Take two shores that are restored from the same backup. One did nothing after it. The other signed a rollback with no boat in range. They start from the same bytes, and
hear the same from every boat, so any program does the same on both, and is wrong on one. To refuse an order until a boat has it would leave shore unable to roll back in an outage, so the command
[says that no other station has it](C11-a-rollback-dies-with-shores-disk.md). Audit entries never go to sea, so for them the same holds with boats in range. A third place would only move the limit.

**Tests.** Expected to fail: `a_rollback_that_no_boat_heard_outlives_both_of_shores_places` and `an_audit_entry_outlives_both_places`.
What holds: `a_rollback_that_no_boat_heard_outlives_shores_data_folder`.

**On a boat.** The same holds for a rollback that is signed aboard. In run 7215 of the outside check, that boat was killed 10 ms after it took one, and both its places were put back. No other station ever had it, and boats ran the version on.
`a_rollback_that_was_signed_aboard_outlives_both_of_the_boats_places` is expected to fail. What holds: `a_rollback_that_was_signed_aboard_outlives_either_of_the_boats_places`.
