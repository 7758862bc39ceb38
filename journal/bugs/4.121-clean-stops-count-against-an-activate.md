# Three clean stops count as an `activate` that takes the boat down

**Found by** an independent check of holds and inherited commands, on real daemons.

**How it showed.** The daemon was told to end three times during an inherited `activate`, and then put off its next load.

**Cause.** The count of [4.51](4.51-a-configs-command-takes-the-boat-down.md) is not taken back when a run ends in order.

**An attempt that failed.** A run that ended in order cleared the count. An independent check of the fixes gave a boat an `activate`
that reboots it in order, which sends the daemon the same signal as an operator's stop. The boat ran that command at 8 starts of 8, and
never stayed up for the 20 s that it needed to try the config that mends it. A stranded boat is worse than a load that is put off for
two minutes, so the attempt was undone.

**Tests.** `an_inherited_activate_that_reboots_the_boat_in_order_gives_way_too` passes, and
`clean_stops_do_not_count_against_an_inherited_activate` is expected to fail. Both send the daemon the same signals, so no mend can pass both.
