# 12.153: one failed look at the bookmark makes shore count as restored

**Found by** reading the code, after the full suite had once failed `any_call_may_fail_and_a_restart_changes_nothing`. [The bookmark](../371-a-bookmark-outside-both-places.md) caused it, and it was never released.

**Seen.** If `statx` failed while shore wrote its bookmark, and shore was then killed, its next start counted as a restore.

**Cause.** The error became "no time of birth", which the file's real time then contradicted. It is the old mistake of taking unknown for absent.

**Fix.** The error now fails that write, so the earlier bookmark stays.

That failed run fits this cause, since a resumed rollout was paused after the restart, but its log cannot prove it. The test has passed three times since.

**Test.** `a_failed_look_at_the_new_bookmark_does_not_make_it_a_copy`.
