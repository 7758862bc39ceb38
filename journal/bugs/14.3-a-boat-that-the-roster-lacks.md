# 14.3: a restored shore ignores a boat that was enrolled since the backup

**Seen.** By an independent check of backups. Shore dropped the boat's reports without a word, and gave an all-clear
while it ran the rolled-back model.

**Cause.** Until the first amendment, an enrolment changes only the roster's file, which no boat can bring back.

**Fix.** A report under a number that the roster lacks raises the alert `unknown_boats`, which is notified, and takes
the place of the all-clear. So does such a number in a stage of a rolled-back version.

**What else was tried or considered.** Announcing every enrolment by an amendment would cover a boat that is away too.
It was not built, because a fleet that makes its shore first would then carry all its boats' keys in every station's
records.

**Test.** `a_boat_that_the_roster_lacks_raises_an_alert_and_bars_the_all_clear`, which also shows that a revoked boat is
named apart, and `a_stage_that_names_a_boat_which_the_roster_lacks_bars_the_all_clear`.

**Cost.** A captured boat can raise the alert, since shore cannot verify such a report.

**What is left.** If the boat is away and its only stage was for everyone, nothing that shore can get differs from a fleet
without that boat. `so_does_a_stage_for_everyone` is expected to fail. `enrol --announce` avoids it, and so does copying
`fleet/roster` to the restored shore.
