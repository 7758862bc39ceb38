# 27.3: a rollout that awaits approval is said to run by itself

**Seen.** By an independent check of the API. With three later versions published, `two-people on` halted a rollout with
no warning, and `status` said that it ran by itself.

**Cause.** Shore cut the list of versions that wait to the newest three, for display. Five callers took that list for the
truth.

**Fix.** The view has the whole list. Only `status` shortens it, and it always shows the version under way and counts the
rest.

**Test.** `a_rollout_that_awaits_approval_is_shown_so_behind_any_number_of_later_versions`.

**Cost.** About 120 bytes of each status for every version that waits. A command of 0.4.0 prints them all.
