# C10: a restored shore took a paused rollout to 100%

**Seen.** The rollout was paused after the backup. Five seconds after the restored shore started, every boat ran the version.

**Cause.** A pause is only an entry in the audit log, and boats hold none.

**Fix.** `restore` pauses any rollout that it brings back, and says so. Shore still judges the version, and rolls it back if it is sick.

**Test.** `a_backup_is_whole::and_its_rollout_goes_on_only_when_it_is_resumed`.

**Cost.** After a restore, a rollout needs `resume`.

**An independent check** linked the old second place in after `restore` had said "paused". Its entries took the same numbers as the new ones, an old `resume` came last, and shore staged the version. Shore now writes `restored` and the pause again when it finds such entries (`and_a_second_place_that_is_linked_in_afterwards_…`, seen to fail). Nobody else has checked that mend. The log then shows both sets of entries, with some numbers twice.
