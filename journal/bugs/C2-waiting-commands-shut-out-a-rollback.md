# C2: with a hung disk, three commands shut out `rollback`, `import` and `status`

**How it showed.** Three tries of `pause` at shore, or of `hold` on a boat, were given up with Ctrl-C. A minute after `rollback`, the boats still ran that version, and `/metrics` served old figures.

**Cause.** The control socket had three threads. Each waited for the disk without limit, even once its command had gone.

**Fix.** Each command has a thread of its own, which ends when the command hangs up. A hold's lease is noted by another thread. The metrics and the dashboard say that the station
does not answer once its status has taken five seconds.

**Tests.** `however_many_orders_wait_for_shores_disk` and `however_many_holds_wait_for_a_boats`.

**Cost.** A thread for each command that is connected. Only the station's user and root can have one.

**An independent check** left 300 pauses and resumes waiting on a shore with both places hung and 256 descriptors. Each was answered, and a rollback given among them reverted the
boat in six seconds. It held.
