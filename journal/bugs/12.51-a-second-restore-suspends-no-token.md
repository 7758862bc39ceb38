# After an earlier restore, a later one suspends no token

**Found by** an independent check of restored and replaced shores, on real daemons.

**How it showed.** The log had had a restore. One shore was off for a revocation, and `token revoke` had named it. The other two
and etcd were lost, and came back empty or from an older backup. The revoked admin token then worked.

**Cause.** A restore suspended only the tokens before it in the log, and the new one opens a low term. Looking for the same
mistake, we found that a replacement's restore is placed too early if a stale shore fills the log first. That needs no
earlier restore, and it also let a rollout go on past a lost pause.

**Fix.** [Entries name the restores that their writer knew](../370-a-restore-overrules-what-did-not-know-of-it.md), and
any other restore overrules them.

**Tests.** `a_restore_suspends_the_tokens_of_a_later_term_that_it_never_knew`, `and_those_that_a_shore_merges_after_it`
and `and_it_pauses_a_rollout_that_a_shore_merges_after_it`. The first showed a fault in the tests' own harness, where
notes that were added after `lose_disk` went to the lost disk. That is mended.

**Cost.** After a restore, a token that a shore on 0.2.0 makes needs `token confirm`.
