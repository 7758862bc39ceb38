# Z22: a hold goes with the data folder

**Seen.** In the recorder's run 6035. A hold was confirmed, and the data folder was put back without a reboot. The daemon then knew of no hold.

**Cause.** A hold is saved only in `data/`.

**Fix.** It is noted in the second place too, with the time at which it was taken. The later note counts.

**Cost.** A second place that hangs delays `hold`, and a start, by a second.

**Tests.** `commands_need_no_data_disk::a_hold_outlives_the_data_folder` and the next. `a_reboot_ends_a_hold` now gives both notes the earlier boot, as a reboot does.
