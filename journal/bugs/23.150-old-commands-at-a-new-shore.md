# 23.150: the commands of 0.2.0 cannot read a shore that has a new kind of alert (a limit)

**Found by** an independent check of backups and upgrades.

**Seen.** After a restore of an upgraded shore, `status` and `publish` of 0.2.0 exited with 1, and its orders with 7. Each said that it could not read
the station's message, and advised using the station's version.

**Cause.** Shore's replies name its alerts and recent audit entries, and 0.2.0 refuses a kind that it does not know. The alerts `tokens_suspended` and
`unknown_boats`, and the entry for `token confirm`, are new.

**Why it stays.** Shore could hide the new kinds from every old command, as it does in the log that it shares with old shores. That would be code whose only use is
to keep an old program running, and would hide that the tokens are suspended. The changelog instead gives the step: upgrade the command wherever orders are given, straight after the shores.

**Since fixed.** [Shores and commands no longer meet 0.2.0](../411-shores-meet-only-the-last-release.md).
