# 33.6: a read-only disk and a reboot brought back a rolled-back version (partly fixed)

**Found by** an independent check that followed up the known limits, on a real ext4 disk.

**Seen.** A canary with both places on one disk obeyed a rollback after that disk had turned read-only. It rebooted out of range.
`recover` and `guard` passed the version, and the daemon loaded it after 20 seconds.

**Cause.** The rollback lay only in memory, and no start asked whether one could have been saved.

**Fix.** A boot at which no place takes a write runs no version that is on trial, until the boat has met a station. That also covers a full
ZFS or btrfs ([2.45](2.45-no-reserve-on-btrfs.md)). [831](../831-a-boot-on-disks-that-take-no-write.md) has the design, the cost and what is left. The lab's checker no
longer excuses such a boat. It allows the step back only if the lab itself has put both disks out of order. At first it took the boat's own probe for that,
which a review showed could excuse a wrong probe. The outside check excused even one whose daemon had only restarted, and now wants a power cut.

**Tests.** `both_places_still_read_only_on_a_canary_that_is_alone` and the two after it, and on real daemons
`a_canary_that_boots_on_such_disks_runs_its_older_version_until_it_meets_a_station`.

**Expected to fail.** `both_places_read_only_on_a_boat_that_is_alone` and `both_places_lost_on_a_boat_that_is_alone`, in which the disks work and
hold no trace. So is `a_full_disk_on_which_no_reserve_works`, whose disk refuses every write, so that no ballast could help.

**What no fix can reach.** Take a boat that heard a rollback while no disk took a write, and a twin in a fleet with no rollback. Both lose
power, and boot out of range. The daemon is unprivileged, so it has only its disks and its memory to write to. The two boats are then the same bit
for bit, and act alike. The only choice is which of the two to fail.

| After the boot | To save the first boat, both would have to | So |
|---|---|---|
| The disks work again, or both were replaced | Run no released model after any boot until they have met a station, since nothing sets them apart from a sound boat | That breaks promise 3 for every boat that boots alone. No fix is possible. |
| The disks take no write, and the version had a stage of 100% | Run the factory model, since any other may have been rolled back too | That breaks promise 3 for every such boat with a bad disk, and 831 chose against it. No design keeps both promises. |
| The disks take no write, and the boat has no `activate_folder` | Stop the detector, since `current` cannot be moved | The same holds. |

**What could still be narrowed.** Neither of these has been tried. The doubt ends at the first station, which may know no better. It could last
until shore has answered, which would keep a canary on an island off a sound version for as long as the island lasts. And a program or a config on
trial is not doubted, because the launcher chooses those before any daemon runs.
