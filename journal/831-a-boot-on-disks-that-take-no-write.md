# A boot on disks that take no write

**The problem.** A canary's one disk turned read-only. It obeyed a rollback, which only memory could keep. It rebooted out of range, and
loaded that version again ([33.6](bugs/33.6-a-read-only-disk-forgets-a-rollback.md)). Bug 1.10 had called this a limit, because every bit aboard
is the same as on a boat whose version is sound. That proof is right, and its conclusion was too strong. The two boats must act alike,
but both can see that their disks could not have saved a rollback, and both can take the safer side.

**The decision.** If the newest fallback has no stage of 100%, a start tries one write in each place. If neither takes it, the versions on
trial count as set aside until the boat has met a station. That reuses the rule of stepping back, which already says that a version is
left only if there is a way back from it. The return is an ordinary move forward, so it waits for rollbacks and for `may_switch`.

| Question | Options | Taken |
|---|---|---|
| How to tell that a place takes writes | The mount's flags miss a disk that fails or hangs, and a full ZFS. A new file fails on any full disk, where rollbacks are saved well. | One sector of zeros where the log's next entry would go, and a sync. It is the very write that a rollback needs. |
| Wait for the node's own first saves, or probe | A revert chooses its fallback before any save has ended, and would fall too far beside a sound second place. | Probe, and only while a version is on trial. Other starts write nothing more. |
| How to tell a boot from a restart | In a restart memory still has the rollback, so a step back would break promise 4 for nothing. A mark in memory at every start would leave a file for each station that ever ran. | `detectors.json`, which every run saves, now names its boot. Memory gets a note only when there is a doubt. |
| How `guard` knows | It may write nothing, and in a detector's sandbox every disk looks read-only. | It reads the note that `recover` or the daemon has left. |
| Doubt every version, and not only those on trial | Every boat with a bad disk would boot on the factory model. | No. Most rollbacks come before the last stage. |

**What is left.** A rollback of a version that had a stage of 100%. Disks that work again after the boot. A boat with no `activate_folder`,
which can load only what `current` leads to, and keeps that. A first station that has forgotten as much. The program and the config,
which the launcher chooses. `guard` with neither `recover` nor a daemon before it.

**Cost.** A canary with such disks runs its older model after a boot out of range, although its version is most likely sound. A start
with a version on trial takes one more sync, or up to six seconds more if both places hang.
