# Z4: a false `stage_voided` for a number that is used again

**Seen.** By an independent check, on real daemons. Version 2 was staged and then withdrawn, and another model was published as 2. Shore alerted and notified that a rotation had voided a stage of it, and said to stage it again.
`rollout 2 wait` said the same. Nobody had ever staged that release.

**Cause.** `staged_here` reads the audit log, which names versions only by number.

**Fix.** No rotation has voided a stage of a release that was signed after it. And `staged_here` reads back only to the entry that [freed the number](Z3-a-withdrawal-is-no-recall.md).

**Test.** `its_successor_has_no_stage_to_lose`. **Cost.** None.
