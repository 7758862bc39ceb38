# C6: a rotation voided shore's stages without a word

**Seen.** A rollout went on by itself while the export was carried to the root key. The rotation then kept only the stages in that export.
`import` said nothing, `rollout wait` said "complete", and boats that had been away never got the version.

**Cause.** `import` looked only for releases that a rotation drops. Nothing at shore compared what it had signed with what stands.

**Fix.** At shore, `import` refuses a rotation that narrows a stage signed there, unless it has `--withdraw`, and gives the command that signs the stage again.
Any station warns of each stage that it has lost. However the rotation reaches shore, it raises `stage_voided` until the version is staged again or rolled back,
and `rollout wait` fails meanwhile. The runbook says to pause before the export.

Shore could sign such stages again by itself. It does not, because a rotation may be meant to stop whoever ordered them there.

**Test.** `a_rotation_voids_no_stage_of_shores_unnoticed`.

**Cost.** Such a rotation takes one more command. A new kind of alert, in the audit log, the metrics and the notifications.

**An independent check** imported the rotation at a boat while shore was down, restarted shore twice, and added a later amendment. The alert stood throughout, `wait` failed, and a boat that had been away got the version once it was staged again.
