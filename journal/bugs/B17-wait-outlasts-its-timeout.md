# B17: `wait` outlasted its `--timeout`

**How it showed.** With shore frozen, `wait --timeout 5s` had not returned after 45 s. On a timeout it also said "Shore goes on with it" of a shore that was dead or paused.

**Cause.** Each request waited five minutes for its reply.

**Fix.** Each waits only for the time that is left. A timeout repeats what was last seen.

**Test.** `a_timeout_holds_though_shore_is_frozen`. **Cost.** None.
