# 16.24: an order that exits with 6 gives none of its warnings

**Found by** an independent check of shore's two places. The fix of [16.20](16.20-one-disk-confirms-an-order.md) caused it.

**Seen.** With `second/` read-only, `rollback 2` exited with 6. It did not name version 3, which was built on version 2 and
stayed live, and it did not warn that no other station had the rollback.

**Cause.** The commands took "in force, but not synced" for a failure, and ended before they had said what the order does.
That answer had been rare until one failed place was enough for it.

**Fix.** `rollback`, `stage`, `import` and every order of `rollout` print their result and their warnings, and then exit with 6. With
`--wait`, such an order is not waited for. The API's 507 has its warning at the end of the error's text.

**Test.** `one_that_exits_6_gives_all_its_warnings`, `so_does_an_import`,
`a_rollback_that_gets_507_still_warns_that_no_other_station_has_it`.

**Cost.** A rollback that exits with 6 waits as long for a neighbour as one that exits with 0.

An order takes its facts from a status. If shore stops answering between the order and that status, nothing more can be
learnt, and only the error is given.
