# Who answers for a rollback

Shore excused a boat from a rollback if it knew of no stage, or no label, that could have brought it the version. Each
time that its knowledge had a gap, it gave a false all-clear. Now the signed records say where there can be a gap, and
there every boat must answer.

| The records show | Who must answer |
|---|---|
| A stage names the boat | That boat, whatever its labels are now |
| A rotation came after the release, so a stage may be void | Every boat of the track |
| A rotation marks the version as withdrawn, or only its rollback is left | Every boat of the track |
| The version is from before a restore, so only absent boats may know a stage | Every boat of the track |
| After a restore, a declaration's serial number is missing, so a label was replaced unseen | Every boat of the fleet, unless the stages name their boats |
| A rolled-back stage names a boat that the roster lacks | Nobody can, so shore raises `unknown_boats` |

A boat that has never run a track must then be able to say so. It sends a report that names no model and no reason for
waiting, which no other report does. It does this if the track has a rolled-back stage for everyone, or the fleet has had a
rotation. It begins again with each start of shore, and repeats itself at intervals that grow from 15 seconds to six hours.

Shore does not ask for that word. A boat on 0.2.0 would never give it, and a boat that stays on shore's list floods its
reports. Remembering each stage's boats in the log was not built either, since the log is what a restore loses.

**Cost.** After a rotation or a restore, a silent boat is listed for every earlier rollback, even one that never reached
it, until it reports or is revoked. After a restore that missed a change of labels, so is a boat on 0.2.0 that only relays
the track, until it is upgraded.

**What is left** has no trace in any record: [a boat that only the roster's file names](bugs/14.3-a-boat-that-the-roster-lacks.md),
and [a version that 0.2.0 withdrew after the backup](bugs/12.13-a-restored-shore-misses-a-withdrawal.md).
