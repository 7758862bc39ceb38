# Z4: a false `stage_voided` for a number that is used again

**Seen.** By an independent check, on real daemons. Version 2 was staged and then withdrawn, and another model was published as 2. Shore alerted and notified that a rotation had voided a stage of it, and said to stage it again.
`rollout 2 wait` said the same. Nobody had ever staged that release.

**Cause.** `staged_here` reads the audit log, which names versions only by number.

**Open.** No fix has been tried. `a_withdrawal_counts_as_a_recall::its_successor_has_no_stage_to_lose` is expected to fail.
