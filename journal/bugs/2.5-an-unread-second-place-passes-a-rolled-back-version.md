# 2.5: an unread second place passes a rolled-back version

**Found by** the project's own list of limits.

**Seen.** With an old `data/` and a second place that hung or gave errors, `guard` passed a rolled-back `current`, and
`recover` chose it. `guard` also passed one that came back under a running daemon.

**Cause.** Both took an unread place for an empty one. `guard` believed the daemon's memory of the link.

**Fix.** While that place is unread, `guard` refuses and `recover` removes `current`, unless it is the factory version
or the daemon has loaded it. The daemon moves nothing forward for a minute. `guard` reads the link.

**Tests.** `one_that_cannot_be_read_keeps_a_detector_from_starting_by_itself`, which was an expected failure, and
`guard_looks_at_the_link_though_the_daemon_vouches_for_a_version`.

**Cost.** With a dead second place, `recover` fails at each boot, and a detector that starts by itself waits up to 20 s
for the daemon.

**What is left.** The commands need the new package. A daemon that can read neither that place nor any neighbour still
loads its model after 20 s, since it cannot be told from a boat whose second disk has died.
