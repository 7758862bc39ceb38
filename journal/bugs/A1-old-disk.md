# A1: an old disk, or a restart after a read-only spell, ran a rolled-back version

**Seen.** A boat that had heard a rollback loaded that version again within a second of its start, even with shore in range. Alone, it kept it,
or moved forward to it after 20 s.

**Cause.** All that a station knew was in `data/`, and a start trusted that before it had asked anyone.

**Fix.** Rollbacks and amendments are also kept in a [second place](../../docs/disk.md#the-second-place), on a lane of its own. After a start
the first load waits until the records agree with a station's, for 20 s at most, and a boat never moves forward alone. A revert waits for neither.
The lab strikes each place or both, and its checker now lets a boat forget only if it has lost both and is alone.

**Tests.** `rollbacks_outlive_the_data_folder` on real daemons, `a_rollback_outlives_either_place` in `sim`, `a_boat_that_has_just_started_asks_first`.

**Cost.** On real daemons, from a start until the detector has its model: 0.1 s before; now 2.1 to 7.1 s with shore in range at 20% loss (median 2.6 s, ten starts), and 20.1 s alone. Since [Z16](Z16-a-neighbour-that-knows-no-better.md) it is that wherever shore is out of range.
A detector that starts by itself on `current` does not wait.
A boat that restarts alone stays on its version until it meets a station, even if a newer one is built and staged.

**What failed.** At first a restarted canary loaded its old version and left it in the same moment, with no score to hold the new one against, and
the rollout stalled. `dead_canaries_hold_the_rollout_until_they_return` showed that. A boat now takes one sample before it first moves forward.

## What cannot be fixed

A boat that has lost both places, or could write to neither, and is alone, runs the rolled-back version until it meets a station that knows.

Take two boats with the same disks, both out of range. One was switched off while version 2 was live, and has been switched on again. The other
ran on, heard the rollback, and then had both places put back to that moment, or could never change them. They start from the same bytes and
hear the same silence, so any program does the same on both. Promise 3 has the first restart into version 2, and promise 2 forbids the second
to. No clock tells them apart, since the first may have been off for just as long. Boats that are alone together, and have all lost it, are
the same case.

For the same reason a boat whose data folder is older than its model steps back with no rollback: the newer bytes are gone, and it must run something
until it has fetched them.

`both_places_lost_on_a_boat_that_is_alone` and `both_places_read_only_on_a_boat_that_is_alone` show it, and are expected to fail.

**An independent check** brought an old data folder back beside a neighbour that knew no better, after a rotation of all three keys, and on a read-only and a full disk. Those held.
A second place that took 0.7 s to read did not: its answer was thrown away, and the next came only after a write. The rolled-back version ran for 6 s, or for good if writes hung.
The daemon now takes that answer when it comes (`even_if_it_can_never_be_written`). That mend has not been checked by anyone else.

A place that does not answer must delay no start, so until it does it is as good as lost: `guard` and `recover` go on after two seconds, and the daemon once a neighbour agrees.
No longer wait would mend that. Take two boats with the same data folder, both alone, whose second places both hang. One holds a rollback, and the other none. Until one answers, a program sees the same on both.
The second boat must start its model, since a hung second place may keep no boat from that. So the first starts it too, and reverts when its place answers.
`one_that_does_not_answer_is_as_good_as_lost` is expected to fail. See also [R1](R1-a-version-that-the-disk-never-knew.md).

## A detector that starts by itself

**Seen.** Under a real systemd, with the recipe of `examples/systemd`. Both places were put back to before a rollback, and the boat booted beside shore. The detector ran the rolled-back version for 3 s.

**Cause.** It started on the `current` that `recover` chose, and `recover` has no radio.

**Fix.** In that recipe it is now the daemon's first load that starts the detector. `detector-at-boot.service` starts it after 30 s if the daemon has not, and at once if the daemon is disabled.

**Test.** The second boot of `packaging/test/run`.

**Cost.** After a boot, such a detector starts 2 to 20 s later than it did, and 30 s later if the daemon cannot start. A boat that is set up already must take the two units, and run `systemctl reenable detector`.

**Not chosen.** A `guard` that waits. It may run before the daemon is up, and the unit gives it only 15 s.

**What cannot be fixed** is a detector that loads `current` by itself before the daemon has listened. No frame has been heard by then, so the boat is as good as alone, and the proof above holds.
All that Driftnet could do is to make it wait, which is the fix, and that lies in how the detector is started. `recover_heeds_a_station_in_range_if_both_places_are_lost` is expected to fail.

**An independent check** read the two units, and found no boot that leaves a boat without its detector for good: a start that the guard refuses is tried again, and the guard also covers a start at 30 s that follows a `stop`.
Those 30 s do not wait for the daemon. If it takes over ten to start, the detector may start on `current` before the asking has ended.

**A later check** booted those units under a real systemd, with both places put back. Beside shore the detector never had the version, nor with both places read-only. A daemon that was killed every three seconds, or could not start, left it to start at 30 s.
A slow network broke the fix: [V18](V18-a-slow-network-at-boot.md).
