# B10: shore could not sign a recall or a stage, and told nobody

**How it showed.** Shore lacked a rotated rollout key, found a release sick, and left it running with no alert. After an excluded boat was revoked, shore paused its rollout for good, and said "healthy".

**Cause.** A failure to sign was only a line in the log. A plan's names were looked up in the fleet of the day.

**Fix.** Three alerts, each with the notification `cannot_go_on` and a Prometheus rule that pages. `no_rollout_key` and `cannot_save` come from the state, so they are raised at once, and not only when a recall is due.
`stuck` lasts while a rollout that shore paused stays paused, and the audit log has the reason. Revoked boats drop out of a plan's picks.

**Tests.** `when_shore_lacks_the_rollout_key`, `when_shores_disk_fails_or_hangs`, `when_shore_has_to_pause_a_rollout` and `a_rollout_goes_on_without_a_pick_that_is_revoked`.

**Cost.** New kinds of audit entry, which an older shore skips.

**An independent check** took the rollout key away in the middle of a rollout on real daemons, restarted shore, brought the key back and resumed. The alerts and notifications came, outlasted the restart, and each ended with its cause.
