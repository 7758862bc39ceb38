# A release that kept `health` from running escaped recall

**Found by** a comparison of the tests with those of 0.1.0 (entry 107).

**How it showed.** Such a release was only held, if it went straight to every boat, was staged by hand, or struck the
pinned canary of four boats.

**Cause.** Only the lots knew this fault, and they waited for an extra draw even where there could be none.

**Fix.** A boat with neither a value nor a failure for two minutes has fallen under the plain rule too. Shore confirms
that by a fresh lot where there can be one, and otherwise believes two boats or more. See [entry
307](../307-a-fresh-lot-confirms-a-fault.md). The fault recalls nothing after the stage has passed, or once a newer
release is staged, whose build or `check` may be what starves the boats.

**Tests.** `one_that_went_straight_to_every_boat_is_recalled_too` and `and_so_is_one_that_was_staged_by_hand`, in `parts`,
which fail without the fix. `a_version_that_takes_the_health_command_away_is_recalled_and_status_says_why`, in `daemons`,
has the demand of 0.1.0 again.

**Cost.** Boats that all run short of files or memory in the soak of a last stage, or of a stage by hand, recall a good
release.

**What is left.** A `check` that starves `health` before any boat switches accuses no release.
Boats that are short of memory as they build a good release give the same reports.
`a_release_whose_check_starves_health_is_recalled` is expected to fail.
