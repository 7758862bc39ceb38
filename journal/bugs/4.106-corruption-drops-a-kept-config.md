# 4.106: corruption drops a kept config

**Found by** an independent check of boats and upgrades.

**Seen.** A kept config's file and delta rotted. The boat went back to its own file, which no longer reached the fleet, and stayed deaf. Its second place had a sound copy.

**Cause.** The node falls back from any damaged version, and the daemon answered every fallback by having the launcher forget the slot.

**Fix.** The config was sound when this run read it. So the daemon keeps it, and answers that the fallback could not be run, until the file is repaired. A restart takes the second place's copy.

**Programs.** The daemon cannot stay on a damaged program, since the kernel reads its pages as they are needed. It falls back, but now remembers that the slot had passed its trial. Once any station or an import has repaired the program, the boat [returns to it](4.109-past-the-last-good-config.md) with no word from shore.

**Two faults of that return.** An independent check of the fixes found both. Damage is not remembered over a restart, and the first scrub comes after 60 s. So a lone boat "returned" to the unrepaired program every 21 s, used up its attempts, and then blamed the release for good. Each start now reads any newer program or config that the boat may return to, and the return waits for that read. And a hold barred the return even to the version that it keeps, which it now allows. A further check found that it still did so once a newer program was staged (`even_if_a_newer_program_is_staged`).

**Tests.** `a_config_stays_in_force_while_its_file_is_repaired`, `a_boat_returns_to_its_repaired_program_without_shore`, `and_spends_no_trial_on_it_before_the_repair` and `and_returns_to_it_under_a_hold`.

**Cost.** A boat that runs an older program or config reads the newer one once at each start.

**What is left.** A program that is found damaged at a start is [mended from the second place](../422-the-service-record.md). If it is damaged while it runs, the boat runs its older program until the repair, although the second place has a sound copy. `a_damaged_program_runs_on_from_the_second_place` is expected to fail.

**An attempt that failed.** The daemon asked for a trial of the same slot, and the launcher did start the second place's copy. But the node verifies only the data folder's, found it damaged at once, and fell back again 3 s after the start. A daemon that ignored this would run a file that nothing scrubs, and could not tell whether the launcher had given it the sound copy.
