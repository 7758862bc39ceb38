# 1.100: after three crashes in a revert, a boat loads without listening

This is a limit. It breaks no promise of the brief, since the boat has not heard the second rollback.

**Found by** the project's own list of limits (Z33).

**Seen.** The daemon kept dying in its first seconds. It loaded a fallback whose own rollback came two seconds later.

**Why no boat can do better.** Take a boat whose daemon dies every second, for good. It must load its fallback in some run, and so within a second of that run's start. Now take a boat with the same history up to that load, whose daemon then lives, and hears the fallback's rollback. It has loaded too. A rule can only choose the run, and ours chooses the fourth.

**What was tried.** With a daemon that always listens first, the first boat had no model for five minutes, in `a_revert_ends_though_the_daemon_keeps_restarting`.

**Expected to fail.** `a_daemon_that_keeps_crashing_in_a_revert_still_listens_before_it_loads`.
