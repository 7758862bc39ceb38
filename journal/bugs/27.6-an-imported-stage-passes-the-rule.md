# 27.6: an imported stage passes the rule of two people

**Seen.** By a review of the design, and then by an independent check. One of three shores was cut off for four seconds,
in which the rule was switched on at another. A stage that was imported there meanwhile entered the log after the rule.
Another check found that `import --dry-run` promised stages which the caller's role could not import.

**Cause.** The daemon checked a copy of the flag once, before the entry waited for its turn. The dry run guessed by the
rule alone. In a fleet with any amendment it was worse than the check showed: every export begins with the amendments,
which made its whole first part urgent, so its stages did not wait for a majority at all.

**Fix.** The daemon hands shore the stages of a bundle apart, after the rest. They wait for their turn as an order does,
and then pass the gate that every signed stage passes. The dry run asks shore the same function, and is refused if the
file has amendments that the caller may not import.

**Test.** `an_imported_stage_meets_a_rule_that_is_being_saved`, `and_one_that_another_shore_has_entered`, and
`a_dry_run_foretells_what_the_callers_role_cannot_import`.

**Cost.** A shore with no majority or no disk now refuses a file's new stages, and takes its rollbacks, with the exit code
8. Against a shore on 0.4.0, the dry run foretells no refusal.
