# Z33: a start into a revert took itself for alone

**Seen.** By an independent check, with real daemons. Both places were put back to a copy from the middle of a revert. With shore in range and no fade, the daemon loaded a fallback that was rolled back too,
a quarter of a second after it started: in 10 starts of 12 on links, and 7 of 12 on a channel.

**Cause.** [N1's wait](N1-revert-at-a-start.md) was only for a boat that had heard a station, and nothing gave it time to hear one.

**Fix.** In its first 3 s a boat counts as having company. `stop` has run by then, as at any such start.

**Test.** `a_start_into_a_revert_listens_for_a_moment_before_it_takes_itself_for_alone`. The case on links then loaded it in no start of 12.

**Cost.** A boat that restarts in a revert has its fallback up to 4 s and one verification later if it is alone. Far from shore it now waits the 8 s, as if it had just heard the rollback.

**An independent check** found that each start began that wait again (V37). Far from shore, a daemon that never lasted 9 s never loaded its fallback. After three short runs, a start into a revert now does not wait.
At first that held only on the bench, since the count was saved in a lane that waits during a revert. It now has a lane of its own.
Test: `a_revert_ends_though_the_daemon_keeps_restarting`, on the bench and on real daemons. Both pass with the count in its old lane.
`restarts_do_not_put_off_a_revert` does not: a simulated boat then takes 68.8 s.

**Its cost.** The three waits can still make such a revert late, with the detector stopped. And a copy that was taken in a revert after three short runs is not protected: if it is put back, the boat loads its fallback without listening.

**That mend was attacked** in the lab. At first it changed nothing, since a revert held back the saving of the count. With that mended, 54 of 400 drawn stories have a late fallback, where 62 had before Z33's fix. Two are newly late, at 31 and 34 s, with the bad model off.
