# 14.1: a report from before a rollback clears its boat

**Seen.** By an independent check of several shores. With etcd down, or another shore's clock five minutes slow,
`status` said that every boat had left a version which one still ran. The outside check had seen the same for a boat
that loaded a version seconds before its rollback.

**Cause.** `status` compared the arrival of a report with the wall clock in the rollback's entry, and took 1970 if there
was no entry. A report that was written early and arrived late passed too.

**Fix.** Shore decides this itself, from what the report says and which list it names. [Entry
258](../258-an-all-clear-needs-the-boats-own-word.md) has the rule.

**Test.** `a_report_that_was_written_before_the_rollback_clears_nobody_however_late_it_comes` and
`a_boat_that_drops_the_version_is_clear_at_once_and_one_that_never_named_it_is_asked_again`.

**Cost.** A boat that never named the version, or that knows a newer live one, sends one more report, and stays listed
until that comes.
