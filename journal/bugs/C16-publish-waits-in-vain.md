# C16: `publish` waited ten minutes for a base that would never be built

**Seen.** With a base that shore had cleared away, or that was rolled back during the wait.

**Cause.** It waited for a folder, and threw away the status that it asked for.

**Fix.** It reads that status at each look (`commands/base.rs`), and fails at once if the base is rolled back or is older than what shore builds.

**Tests.** `publish_stops_waiting_for_a_base_that_is_rolled_back`, `publish_does_not_wait_for_a_base_that_was_cleared_away`. **Cost.** None.

**An independent check** published on a base whose own base was lost. It gave up after 30 s, and named one that worked.
