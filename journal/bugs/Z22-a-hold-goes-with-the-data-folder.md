# Z22: a hold goes with the data folder

**Seen.** In the recorder's run 6035. A hold was confirmed, and the data folder was put back without a reboot. The daemon then knew of no hold.

**Cause.** A hold is saved only in `data/`.

**Test.** Expected to fail: `commands_need_no_data_disk::a_hold_outlives_the_data_folder`.
