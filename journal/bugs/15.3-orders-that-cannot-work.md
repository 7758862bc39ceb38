# A cut-off shore offers orders that cannot work

**Found by** an independent check of the dashboard, in a real browser.

**How it showed.** After a rollback at a cut-off shore, the page offered Pause and Promote for that version. Once the
cut had healed, the audit log put the rollback before older entries.

**Cause.** The offers came from the logged rollout alone. The order of the log was [another
bug](10.1-a-late-revocation-is-lost.md).

**Fix.** A cut-off shore offers only rollbacks, and no shore that may be behind offers a promotion.

**Test.** `only_a_rollback_is_offered_and_it_goes_at_the_end_of_the_log`.
