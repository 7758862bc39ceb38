# 40.41: a rotation goes by the pauses in shore's log, and not by the fleet's

**Found by** an independent check of [the pause](31.1-a-pause-stops-no-boat.md), on real daemons, in three forms:

1. A rollout is paused, shore is stolen, and the runbook is followed. A minute after the rotation every staged boat switches.
2. Shore is restored from a backup from before the pause, and takes a rotation before it has heard the boats. They switch,
   although `status` says that the rollout is paused.
3. Shore is restored from a backup that was made in a pause which has since been resumed. A rotation pauses the boats again.

**Cause.** A new rollout key voids every pause and resume at sea, as it must, since a thief may have signed them. A boat obeyed its voided pause
for a minute, or until it restarted, and shore signed what its log had.

**Fix.** [A voided pause holds until shore answers it](../971-a-voided-pause-waits-for-shores-word.md). The boat saves it and tells shore, which enters it as a
pause if its log has nothing later. A restored shore also enters a resume that it hears from the boats, and keeps its own rollout paused.
The warning that `import` gave on a boat is gone, since nothing is lost there now.

**Tests.** `nor_does_one_that_voids_a_pause_which_shores_backup_lacks` and `a_rotation_revives_no_pause_whose_end_shores_backup_lacks` on simulated
fleets, `a_voided_pause_holds_until_an_order_under_the_new_key_whatever_its_number`, and
`a_boats_voided_pause_is_entered_once_and_only_if_a_retired_key_signed_it`. They replace the two tests of real daemons that were expected to fail.

**Cost.** A new statement, of kind 92. A thief's pause no longer ends by itself: it needs shore's answer, and if its number is credible, a `resume`.

**What shore cannot know.** If a rotation voids a resume before a restored shore has heard it, shore signs the backup's pause again. That is the
cautious side, and `status` shows it.
