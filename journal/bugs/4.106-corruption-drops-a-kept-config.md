# 4.106: corruption drops a kept config

**Found by** an independent check of boats and upgrades.

**Seen.** A kept config's file and delta rotted. The boat went back to its own file, which no longer reached the fleet, and stayed deaf. Its second place had a sound copy.

**Cause.** The node falls back from any damaged version, and the daemon answered every fallback by having the launcher forget the slot.

**Fix.** The config was sound when this run read it. So the daemon keeps it, and answers that the fallback could not be run, until the file is repaired. A restart takes the second place's copy.

**Test.** `a_config_stays_in_force_while_its_file_is_repaired`.

**Cost.** Until the repair, `status` shows no version running on that track.

**What is left.** A program that is damaged beyond its delta is still forgotten, and needs a new trial with shore. The daemon cannot stay on it, since the kernel reads its pages as they are needed. No fix was tried, and it has no test.
