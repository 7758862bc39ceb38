# 40.40: five gaps in the pause that travels

**Seen.** By an independent check of [the fix](31.1-a-pause-stops-no-boat.md), on real daemons, before any release had it.

| How it showed | Cause | Fix |
|---|---|---|
| With two versions paused, a boat that came back heard only the newer pause, and loaded the older version. | A pause was no longer told once a newer version was staged for all. | Every pause of a live release is told. |
| `status` said that boats would not switch, and they did, after a rotation or a fall back to 0.4.0. | Nothing took a receipt back. | A receipt names its boot and its epoch, and counts only for those. |
| A `resume` at a shore on 0.4.0 freed no boat, and a pause from 0.4.0 stopped none, even after the upgrade. | Only entries with a number counted. | An operator's entry with no number takes the one after the last. |
| A pause at a new follower reached no boat while 0.4.0 led. | Only the shore in charge signed. | Every shore that can sign does. |
| A boat whose `data/` was emptied did not return to the paused version that it had run. | It remembered only the versions that were still built. | It asks its service record too. |

**Tests.** `a_boat_that_was_away_hears_the_pause_of_a_version_that_is_no_longer_the_newest`,
`a_receipt_holds_only_for_its_boot_and_its_keys`, `an_operators_entry_with_no_number_follows_the_last_order` and
`a_boat_that_loses_its_data_folder_returns_to_the_paused_version_that_it_ran`. The fourth gap has no test in the project.

**Left.** A pause that a shore on 0.4.0 has already archived under a snapshot does not travel until it is given again.
